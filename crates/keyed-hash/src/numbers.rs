//! Permutes numbers so that the sign and the digit counts stay, and every integer type that holds the input holds the result.

use crate::Key;
use crate::feistel::{Digit, permute_digits, permute_index};

/// No value crosses one of these or a power of ten. The bound before each type's limit leaves values for its sequence.
const BOUNDS: [u128; 9] =
    [30_000, 1 << 15, (1 << 15) + 1, 2_000_000_000, 1 << 31, (1 << 31) + 1, 9 * 10u128.pow(18), 1 << 63, (1 << 63) + 1];
const MAX_BOUND_DIGIT_COUNT: usize = 19;

pub fn permute_number(key: &Key, value: &str) -> Option<String> {
    let (sign, magnitude) = value.split_at(usize::from(value.starts_with('-')));
    if ["NaN", "Infinity"].contains(&magnitude) {
        return Some(value.to_owned());
    }
    let (integer, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
    let mut result = match integer.len() {
        ..=MAX_BOUND_DIGIT_COUNT => format!("{sign}{}", permute_integer(key, integer.parse().ok()?)),
        _ => format!("{sign}{}", permute_decimal_digits(key, b"long integer", integer, 0)?),
    };
    // Equal numbers can differ in their trailing zeros.
    let fraction = fraction.trim_end_matches('0');
    if let Some(last_index) = fraction.len().checked_sub(1) {
        result = format!("{result}.{}", permute_decimal_digits(key, integer.as_bytes(), fraction, last_index)?);
    }
    Some(result)
}

fn permute_integer(key: &Key, value: u128) -> u128 {
    let Some(power) = value.checked_ilog10().map(|exponent| 10u128.pow(exponent)) else { return 0 };
    let start = BOUNDS.into_iter().filter(|bound| *bound <= value).fold(power, u128::max);
    let end = BOUNDS.into_iter().filter(|bound| *bound > value).fold(10 * power, u128::min);
    start + permute_index(key, &start.to_le_bytes(), value - start, end - start)
}

/// The digit at `nonzero_index` is not zero, in `text` and in the result.
pub fn permute_decimal_digits(key: &Key, tweak: &[u8], text: &str, nonzero_index: usize) -> Option<String> {
    let get_minimum = |index| u32::from(index == nonzero_index);
    let parse_digit = |(index, character): (usize, char)| {
        Some(Digit { value: character.to_digit(10)?.checked_sub(get_minimum(index))?, radix: 10 - get_minimum(index) })
    };
    let mut digits = text.chars().enumerate().map(parse_digit).collect::<Option<Vec<_>>>()?;
    permute_digits(key, tweak, &mut digits);
    digits.iter().enumerate().map(|(index, digit)| char::from_digit(digit.value + get_minimum(index), 10)).collect()
}
