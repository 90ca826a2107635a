//! Instants. A wrong guess of a time zone would restore the wrong hour, so nothing is guessed.

use branchline_types::{Error, Result, Timestamp};
use jiff::civil::DateTime;
use jiff::tz::{Offset, TimeZone};

use super::parse_duration;

/// Abbreviations with the UTC offsets that they commonly stand for. Only those with one offset are accepted.
#[rustfmt::skip]
const ZONE_ABBREVIATIONS: &[(&str, &[&str])] = &[
    ("Z", &["+00"]), ("UTC", &["+00"]), ("GMT", &["+00"]), ("WET", &["+00"]), ("WEST", &["+01"]), ("CET", &["+01"]),
    ("CEST", &["+02"]), ("EET", &["+02"]), ("EEST", &["+03"]), ("MSK", &["+03"]), ("WAT", &["+01"]), ("CAT", &["+02"]),
    ("SAST", &["+02"]), ("EAT", &["+03"]), ("PKT", &["+05"]), ("WIB", &["+07"]), ("HKT", &["+08"]), ("JST", &["+09"]),
    ("KST", &["+09"]), ("AWST", &["+08"]), ("ACST", &["+09:30"]), ("ACDT", &["+10:30"]), ("AEST", &["+10"]),
    ("AEDT", &["+11"]), ("NZST", &["+12"]), ("NZDT", &["+13"]), ("HST", &["-10"]), ("AKST", &["-09"]),
    ("AKDT", &["-08"]), ("PDT", &["-07"]), ("MST", &["-07"]), ("MDT", &["-06"]), ("EST", &["-05"]), ("EDT", &["-04"]),
    ("AST", &["-04", "+03"]), ("BST", &["+01", "+06"]), ("CDT", &["-05", "-04"]), ("CST", &["-06", "+08", "-05"]),
    ("IST", &["+05:30", "+02", "+01"]), ("PST", &["-08", "+08"]),
];

/// Accepts RFC 3339, the timestamps of psql and of the PostgreSQL log, an IANA zone name in place of the offset,
/// `DURATION ago` and `now`. Digits below a microsecond are dropped, which selects the same commits.
pub fn parse_time(text: &str) -> Result<Timestamp> {
    resolve_time(text, Timestamp::now())
}

fn resolve_time(text: &str, now: Timestamp) -> Result<Timestamp> {
    let text = text.split_whitespace().collect::<Vec<_>>().join(" ");
    let text = text.trim_matches(['\'', '"']);
    let lowercase_text = text.to_lowercase();
    if lowercase_text == "now" {
        return Ok(now);
    }
    if let Some(duration) = lowercase_text.ends_with(" ago").then(|| &text[..text.len() - " ago".len()]) {
        let age = parse_duration(duration)?;
        return jiff::Timestamp::now().checked_sub(age).map(|_| now - age).map_err(Error::invalid_input);
    }
    let (local_time, zone) = split_zone(text).ok_or_else(|| {
        Error::invalid_input(format!(
            "{text:?} is not a time such as 2027-01-06T14:03:07Z, '2027-01-06 14:03:07.123456+00', \
             '2027-01-06 14:03:07.123 UTC' or '90s ago'"
        ))
    })?;
    let time_zone = parse_zone(local_time, zone)?;
    let instant = time_zone.to_ambiguous_timestamp(local_time).unambiguous().map_err(|_| {
        let problem = format!("{text:?} is skipped or repeated by a change of daylight saving time");
        build_zone_error(&problem, local_time, &[])
    })?;
    Ok(instant.into())
}

fn split_zone(text: &str) -> Option<(DateTime, &str)> {
    let time_start = text.find(['T', 't', ' '])? + 1;
    let time_length = text[time_start..].find(|character| !matches!(character, '0'..='9' | ':' | '.' | ','));
    let (local_time, zone) = text.split_at(time_length.map_or(text.len(), |length| time_start + length));
    Some((local_time.parse().ok().filter(|_| local_time.contains(':'))?, zone.trim()))
}

fn parse_zone(local_time: DateTime, zone: &str) -> Result<TimeZone> {
    let abbreviation = ZONE_ABBREVIATIONS.iter().find(|(abbreviation, _)| abbreviation.eq_ignore_ascii_case(zone));
    let time_zone = match abbreviation {
        Some((_, [offset])) => parse_offset(offset),
        Some((_, offsets)) => {
            return Err(build_zone_error(&format!("the time zone {zone} is ambiguous"), local_time, offsets));
        }
        None if zone.is_empty() => return Err(build_zone_error("the time has no time zone", local_time, &[])),
        // The sign in `Etc/GMT+2` and `UTC+2` has opposite meanings in POSIX and in everyday use.
        None if zone.contains('/') && !zone.contains(|character: char| character.is_ascii_digit()) => {
            TimeZone::get(zone).ok()
        }
        None => parse_offset(zone),
    };
    time_zone
        .ok_or_else(|| build_zone_error(&format!("the time zone {zone:?} is unknown or ambiguous"), local_time, &[]))
}

fn parse_offset(text: &str) -> Option<TimeZone> {
    let midnight: jiff::Timestamp =
        format!("1970-01-01T00:00:00{text}").parse().ok().filter(|_| text.starts_with(['+', '-']))?;
    Offset::from_seconds(-i32::try_from(midnight.as_second()).ok()?).ok().map(TimeZone::fixed)
}

fn build_zone_error(problem: &str, local_time: DateTime, offsets: &[&str]) -> Error {
    let offsets = if offsets.is_empty() { &[" UTC", "+00", "+05:30", "-08"] } else { offsets };
    let spellings: Vec<String> =
        offsets.iter().map(|offset| format!("'{} {}{offset}'", local_time.date(), local_time.time())).collect();
    Error::invalid_input(format!("{problem}; write it with its UTC offset, as in {}", spellings.join(" or ")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn resolve_at_fixed_time(text: &str) -> Result<String> {
        resolve_time(text, "2027-01-06T14:04:37.123Z".parse().unwrap()).map(|time| time.to_string())
    }

    #[test]
    fn common_spellings_give_the_same_instant() {
        for text in [
            "2027-01-06T14:03:07.123Z",
            "2027-01-06t14:03:07.123z",
            "2027-01-06T14:03:07.123000999+00:00",
            "2027-01-06T14:03:07,123+0000",
            "2027-01-06 14:03:07.123+00",
            "2027-01-06 19:33:07.123+05:30",
            "2027-01-06 06:03:07.123-08",
            "2027-01-06 14:03:07.123 UTC",
            "2027-01-06 17:03:07.123 +03",
            "2027-01-06 15:03:07.123 CET",
            "2027-01-07 01:03:07.123 aedt",
            " '2027-01-06\u{a0}14:03:07.123  UTC'\r\n",
            "90s ago",
            "1 minute 30 seconds AGO",
        ] {
            assert_eq!(resolve_at_fixed_time(text).as_deref(), Ok("2027-01-06T14:03:07.123000Z"), "{text:?}");
        }
    }

    #[test]
    fn ambiguous_times_are_refused_with_unambiguous_spellings() {
        for (text, expected) in [
            ("2027-01-06 14:03:07", "'2027-01-06 14:03:07 UTC'"),
            ("2027-01-06T14:03:07.5", "'2027-01-06 14:03:07.5+00'"),
            ("2027-01-06 14:03:07 IST", "'2027-01-06 14:03:07+05:30' or '2027-01-06 14:03:07+02'"),
            ("2027-01-06 14:03:07 CST", "'2027-01-06 14:03:07-06'"),
            ("2027-01-06 14:03:07 UTC+2", "UTC offset"),
            ("2027-01-06 02:03:07 PM", "UTC offset"),
            ("2026-10-25 02:30:00 Europe/Berlin", "UTC offset"),
            ("2027-01-06", "2027-01-06T14:03:07Z"),
            ("01/06/2027 14:03:07 UTC", "2027-01-06T14:03:07Z"),
            ("2027-02-30 14:03:07 UTC", "is not a time"),
            ("90s", "'90s ago'"),
            ("90 ago", "duration"),
        ] {
            let message = resolve_at_fixed_time(text).unwrap_err().message;
            assert!(message.contains(expected), "{text:?}: {message}");
        }
    }
}
