//! The masking rule `hash`, as a pure function of a key and a value's text. The shim exposes it to SQL.
//!
//! The invariant: for each key and [`Format`], the function is a permutation of the values that have the same shape, such
//! as the same length. So a result fits every column that its input fits, and no two inputs collide.

mod characters;
mod feistel;
mod numbers;
#[cfg(test)]
mod tests;
mod times;

use std::net::IpAddr;

use self::feistel::{Digit, permute_digits};

pub type Key = [u8; 32];

/// The name under which the shim exports `(key_hex text, format int4, value text) RETURNS text`.
pub const SQL_FUNCTION_SYMBOL: &str = "branchline_hash_value";
/// That function's error if [`hash_value`] returns `None`.
pub const UNSUPPORTED_VALUE_MESSAGE: &str = "the value has no hash in this format";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text,
    /// For a database whose encoding is not UTF-8.
    AsciiText,
    /// A decimal number without an exponent.
    Number,
    Uuid,
    /// Lowercase hexadecimal digits.
    Hex,
    /// `ADDRESS/PREFIX_LENGTH`.
    Address,
    /// `MICROSECONDS DAY_COUNT YEAR`. The result is another number of microseconds since the start of that year.
    TimeOfYear,
    /// No value has it. It lets an SQL expression refuse a value.
    Unsupported,
}

impl Format {
    pub fn from_code(code: usize) -> Option<Self> {
        let formats =
            [Self::Text, Self::AsciiText, Self::Number, Self::Uuid, Self::Hex, Self::Address, Self::TimeOfYear];
        formats.into_iter().find(|format| *format as usize == code)
    }
}

pub fn parse_key(hex: &[u8]) -> Option<Key> {
    blake3::Hash::from_hex(hex).ok().map(Key::from)
}

/// Returns `None` if `value` does not have `format`.
pub fn hash_value(key: &Key, format: Format, value: &str) -> Option<String> {
    match format {
        Format::Text => Some(characters::permute_text(key, value)),
        Format::AsciiText => value.is_ascii().then(|| characters::permute_text(key, value)),
        Format::Number => numbers::permute_number(key, value),
        // Applications validate the version and the variant.
        Format::Uuid => permute_hex(key, value, &[8, 13, 14, 18, 19, 23]),
        Format::Hex => permute_hex(key, value, &[]),
        Format::Address => permute_address(key, value),
        Format::TimeOfYear => times::permute_time_of_year(key, value),
        Format::Unsupported => None,
    }
}

fn permute_hex(key: &Key, value: &str, kept_indexes: &[usize]) -> Option<String> {
    let mut characters: Vec<_> = value.chars().collect();
    let indexes = (0..characters.len()).filter(|index| !kept_indexes.contains(index));
    let parse_digit = |index: usize| Some(Digit { value: characters[index].to_digit(16)?, radix: 16 });
    let mut digits = indexes.clone().map(parse_digit).collect::<Option<Vec<_>>>()?;
    permute_digits(key, b"hex", &mut digits);
    for (index, digit) in indexes.zip(digits) {
        characters[index] = char::from_digit(digit.value, 16)?;
    }
    Some(characters.into_iter().collect())
}

fn permute_address(key: &Key, value: &str) -> Option<String> {
    fn permute_octets<const N: usize>(key: &Key, octets: [u8; N]) -> [u8; N] {
        let mut digits = octets.map(|octet| Digit { value: octet.into(), radix: 256 });
        permute_digits(key, b"address", &mut digits);
        digits.map(|digit| digit.value as u8)
    }
    let (address, prefix_length) = value.split_once('/')?;
    let address = match address.parse().ok()? {
        IpAddr::V4(address) => IpAddr::from(permute_octets(key, address.octets())),
        IpAddr::V6(address) => IpAddr::from(permute_octets(key, address.octets())),
    };
    Some(format!("{address}/{prefix_length}"))
}
