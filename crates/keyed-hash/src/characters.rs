//! Permutes text so that each character stays in its alphabet. ASCII characters other than letters and digits stay.
//!
//! The permutation ignores case, and each letter then gets its case back. So values that are equal apart from case stay
//! so, which `citext` and indexes on `lower(column)` need.

use std::ops::RangeInclusive;
use std::sync::OnceLock;

use crate::Key;
use crate::feistel::{Digit, permute_digits};

/// The characters of a range have the same length in UTF-8. Each range has two alphabets: the lowercase letters that have
/// an uppercase form, and the characters without a case.
const RANGES: [RangeInclusive<char>; 5] =
    ['0'..='9', 'a'..='z', '\u{80}'..='\u{7ff}', '\u{800}'..='\u{ffff}', '\u{10000}'..=char::MAX];
static ALPHABETS: [OnceLock<Vec<char>>; 2 * RANGES.len()] = [const { OnceLock::new() }; _];

/// Returns the lowercase and the uppercase form, if each converts to the other and they have the same length.
fn find_case_pair(character: char) -> Option<(char, char)> {
    if character.is_ascii() {
        return character
            .is_ascii_alphabetic()
            .then(|| (character.to_ascii_lowercase(), character.to_ascii_uppercase()));
    }
    let (lower, upper) = (character.to_lowercase().next()?, character.to_uppercase().next()?);
    let is_reversible = lower.to_uppercase().eq([upper]) && upper.to_lowercase().eq([lower]);
    let is_pair = lower != upper && lower.len_utf8() == upper.len_utf8() && [lower, upper].contains(&character);
    (is_reversible && is_pair).then_some((lower, upper))
}

struct Symbol {
    alphabet_index: usize,
    is_uppercase: bool,
}

fn get_alphabet(index: usize) -> &'static [char] {
    let has_case = index % 2 == 1;
    let is_member = |character: &char| find_case_pair(*character).map(|pair| pair.0) == has_case.then_some(*character);
    ALPHABETS[index].get_or_init(|| RANGES[index / 2].clone().filter(is_member).collect())
}

fn classify_character(character: char) -> Option<(Symbol, Digit)> {
    let pair = find_case_pair(character);
    let folded = pair.map_or(character, |pair| pair.0);
    let alphabet_index = 2 * RANGES.iter().position(|range| range.contains(&folded))? + usize::from(pair.is_some());
    let alphabet = get_alphabet(alphabet_index);
    let value = alphabet.binary_search(&folded).expect("a range's alphabets have all of its folded characters");
    let digit = Digit { value: value as u32, radix: alphabet.len() as u32 };
    Some((Symbol { alphabet_index, is_uppercase: folded != character }, digit))
}

pub fn permute_text(key: &Key, text: &str) -> String {
    let (mut symbols, mut digits, mut shape) =
        (Vec::with_capacity(text.len()), Vec::with_capacity(text.len()), Vec::with_capacity(text.len()));
    for character in text.chars() {
        let (symbol, digit) = classify_character(character).unzip();
        shape.push(symbol.as_ref().map_or(character as u8, |symbol| 0x80 | symbol.alphabet_index as u8));
        symbols.push(symbol);
        digits.extend(digit);
    }
    // The padding of `char(n)` must not change the result.
    permute_digits(key, shape.trim_ascii_end(), &mut digits);
    let mut digits = digits.into_iter();
    let replace_character = |(character, symbol): (char, Option<Symbol>)| {
        let Some(symbol) = symbol else { return character };
        let folded =
            get_alphabet(symbol.alphabet_index)[digits.next().expect("each symbol has a digit").value as usize];
        if symbol.is_uppercase { find_case_pair(folded).expect("the alphabet has case").1 } else { folded }
    };
    text.chars().zip(symbols).map(replace_character).collect()
}
