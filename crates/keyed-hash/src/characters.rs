//! Permutes text so that each character stays in its alphabet. ASCII characters other than letters and digits stay.
//!
//! The permutation ignores case, and each letter then gets its case back. So values that are equal apart from case stay
//! so, which `citext` and indexes on `lower(column)` need.

use std::ops::RangeInclusive;
use std::sync::OnceLock;

use crate::Key;
use crate::feistel::{Digit, permute_digits};

/// The characters of a range have the same length in UTF-8. Greek and U+1E00 to U+1FFF are ranges of their own, so that
/// common letters map neither to sigma, whose lowercase form depends on its position, nor to letters that a locale may lack.
const RANGES: [RangeInclusive<char>; 9] = [
    '0'..='9',
    'a'..='z',
    '\u{80}'..='\u{36f}',
    '\u{370}'..='\u{3ff}',
    '\u{400}'..='\u{7ff}',
    '\u{800}'..='\u{1dff}',
    '\u{1e00}'..='\u{1fff}',
    '\u{2000}'..='\u{ffff}',
    '\u{10000}'..=char::MAX,
];
/// Unicode 17 pairs these, and PostgreSQL 18 has Unicode 16. Each group is an alphabet without case, after those of `RANGES`.
const UNPAIRED_LETTERS: [&[RangeInclusive<char>]; 2] =
    [&['\u{a7ce}'..='\u{a7cf}', '\u{a7d2}'..='\u{a7d5}'], &['\u{16ea0}'..='\u{16eb8}', '\u{16ebb}'..='\u{16ed3}']];
const CASE_CLASS_COUNT: usize = 3;
const RANGE_ALPHABET_COUNT: usize = CASE_CLASS_COUNT * RANGES.len();
/// Each range has one alphabet for each `CaseClass`. It omits the uppercase letters of the class `Paired`.
static ALPHABETS: [OnceLock<Vec<char>>; RANGE_ALPHABET_COUNT + UNPAIRED_LETTERS.len()] = [const { OnceLock::new() }; _];

enum CaseClass {
    /// See `find_case_pair`.
    Paired,
    /// Any other character that is its own lowercase form.
    Invariant,
    /// The rest, such as the Kelvin sign.
    Irregular,
}

/// Returns the character that represents `character` in its alphabet, and its class.
fn fold_character(character: char) -> (char, CaseClass) {
    match find_case_pair(character) {
        Some((lower, _)) => (lower, CaseClass::Paired),
        None if character.to_lowercase().eq([character]) => (character, CaseClass::Invariant),
        None => (character, CaseClass::Irregular),
    }
}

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

/// Returns the index of the character's alphabet, and the character that represents it there.
fn find_alphabet(character: char) -> Option<(usize, char)> {
    let has_character = |ranges: &&[RangeInclusive<char>]| ranges.iter().any(|range| range.contains(&character));
    if let Some(index) = UNPAIRED_LETTERS.iter().position(has_character) {
        return Some((RANGE_ALPHABET_COUNT + index, character));
    }
    let (folded, class) = fold_character(character);
    Some((CASE_CLASS_COUNT * RANGES.iter().position(|range| range.contains(&folded))? + class as usize, folded))
}

fn get_alphabet(index: usize) -> &'static [char] {
    ALPHABETS[index].get_or_init(|| match index.checked_sub(RANGE_ALPHABET_COUNT) {
        Some(group) => UNPAIRED_LETTERS[group].iter().cloned().flatten().collect(),
        None => {
            let is_member = |character: &char| find_alphabet(*character) == Some((index, *character));
            RANGES[index / CASE_CLASS_COUNT].clone().filter(is_member).collect()
        }
    })
}

fn classify_character(character: char) -> Option<(Symbol, Digit)> {
    let (alphabet_index, folded) = find_alphabet(character)?;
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
