//! Durations and sizes.

use std::time::Duration;

use jiff::SpanRelativeTo;
use jiff::fmt::friendly::SpanParser;

use crate::{Error, Result};

/// Each is 1024 times the one before, as in PostgreSQL.
const SIZE_UNITS: [&str; 6] = ["B", "kB", "MB", "GB", "TB", "PB"];

/// Accepts `90s`, `1h30m`, `1.5 hours`, `30d` and the like. A day is 24 hours.
pub fn parse_duration(text: &str) -> Result<Duration> {
    let normalized = text.split_whitespace().collect::<Vec<_>>().join(" ");
    // `1M` could be a minute or a month.
    let has_capital_m = normalized.split(|character: char| !character.is_alphabetic()).any(|unit| unit == "M");
    let span = SpanParser::new().parse_span(normalized.to_lowercase()).ok().filter(|_| !has_capital_m);
    let duration = span.and_then(|span| span.to_duration(SpanRelativeTo::days_are_24_hours()).ok()?.try_into().ok());
    duration.ok_or_else(|| {
        Error::invalid_input(format!("{text:?} is not a duration such as 6s, 5m, 2h or 30d (the largest unit is w)"))
    })
}

pub fn parse_seconds(text: &str) -> Result<u64> {
    match parse_duration(text)? {
        duration if duration.subsec_nanos() == 0 && !duration.is_zero() => Ok(duration.as_secs()),
        _ => Err(Error::invalid_input(format!("{text:?} is not a whole number of seconds, from 1s"))),
    }
}

/// Uses the largest unit that is exact.
pub fn format_seconds(seconds: u64) -> String {
    let units = [(86_400, "d"), (3600, "h"), (60, "m")];
    let (length, unit) = units.into_iter().find(|(length, _)| seconds.is_multiple_of(*length)).unwrap_or((1, "s"));
    format!("{}{unit}", seconds / length)
}

/// Accepts `32MB`, `8 GiB`, `1.5g` and the like, and returns bytes.
pub fn parse_size(text: &str) -> Result<u64> {
    let invalid = || Error::invalid_input(format!("{text:?} is not a size such as 32MB or 1.5GB"));
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).ok_or_else(invalid)?);
    let unit = unit.trim().to_lowercase();
    let is_unit = |name: &&str| {
        let prefix = name.trim_end_matches('B').to_lowercase();
        unit.strip_prefix(&prefix)
            .is_some_and(|suffix| suffix == "b" || (!prefix.is_empty() && matches!(suffix, "" | "ib")))
    };
    let exponent = SIZE_UNITS.iter().position(is_unit).ok_or_else(invalid)?;
    let bytes = number.trim().parse::<f64>().map_err(|_| invalid())? * 1024f64.powi(exponent as i32);
    if (1.0..u64::MAX as f64).contains(&bytes) { Ok(bytes as u64) } else { Err(invalid()) }
}

pub fn format_size(bytes: u64) -> String {
    let exponent = (bytes.checked_ilog(1024).unwrap_or(0) as usize).min(SIZE_UNITS.len() - 1);
    let number = format!("{:.1}", bytes as f64 / 1024f64.powi(exponent as i32));
    format!("{} {}", number.trim_end_matches(".0"), SIZE_UNITS[exponent])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn durations_accept_common_spellings_and_refuse_ambiguous_ones() {
        let cases = [
            ("6s", 6),
            ("2H", 7200),
            (" 30 days ", 2_592_000),
            ("1h30m", 5400),
            ("1.5h", 5400),
            ("5\u{a0}min", 300),
            ("1w", 604_800),
        ];
        for (text, expected) in cases {
            assert_eq!(parse_seconds(text), Ok(expected), "{text:?}");
            assert_eq!(parse_seconds(&format_seconds(expected)), Ok(expected));
        }
        assert_eq!(parse_duration("250ms"), Ok(Duration::from_millis(250)));
        for text in ["", "30", "1M", "1 month", "-5s", "5s ago", "0s", "1500ms", "99999999999999999999d"] {
            assert!(parse_seconds(text).is_err(), "{text:?}");
        }
    }

    #[test]
    fn sizes_are_binary_and_need_a_unit() {
        for (text, expected) in
            [("32MB", 32 << 20), ("8 GiB", 8 << 30), ("1.5g", 3 << 29), ("512kB", 512 << 10), ("9B", 9)]
        {
            assert_eq!(parse_size(text), Ok(expected), "{text:?}");
            assert_eq!(parse_size(&format_size(expected)), Ok(expected));
        }
        for text in ["", "32", "MB", "-1GB", "0MB", "1,5GB", "1e3MB", "32XB", "99999999PB"] {
            assert!(parse_size(text).is_err(), "{text:?}");
        }
    }
}
