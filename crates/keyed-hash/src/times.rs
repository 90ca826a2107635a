//! Permutes the times of one year so that every type that holds the input exactly, from `date` to `timestamp(6)`, also holds
//! the result: a midnight stays one, and a second's fraction keeps its number of digits.

use crate::Key;
use crate::feistel::permute_index;
use crate::numbers::permute_decimal_digits;

const MICROSECONDS_PER_SECOND: u128 = 1_000_000;
const SECONDS_PER_DAY: u128 = 86_400;

/// `value` is `MICROSECONDS DAY_COUNT YEAR`.
pub fn permute_time_of_year(key: &Key, value: &str) -> Option<String> {
    let (microseconds, tweak) = value.split_once(' ')?;
    let (microseconds, day_count): (u128, u128) = (microseconds.parse().ok()?, tweak.split(' ').next()?.parse().ok()?);
    let seconds = microseconds / MICROSECONDS_PER_SECOND;
    let day = Some(seconds / SECONDS_PER_DAY).filter(|day| *day < day_count)?;
    let permuted_seconds = match seconds % SECONDS_PER_DAY {
        0 => permute_index(key, tweak.as_bytes(), day, day_count) * SECONDS_PER_DAY,
        // The index counts the year's seconds without its midnights.
        _ => {
            let index = permute_index(key, tweak.as_bytes(), seconds - day - 1, day_count * (SECONDS_PER_DAY - 1));
            index + index / (SECONDS_PER_DAY - 1) + 1
        }
    };
    let fraction = format!("{:06}", microseconds % MICROSECONDS_PER_SECOND);
    let fraction = fraction.trim_end_matches('0');
    let permuted_fraction = match fraction.len().checked_sub(1) {
        Some(last_index) => permute_decimal_digits(key, format!("{seconds} {tweak}").as_bytes(), fraction, last_index)?,
        None => String::new(),
    };
    Some(format!("{permuted_seconds}{permuted_fraction:0<6}"))
}
