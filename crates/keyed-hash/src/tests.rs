use std::collections::HashSet;

use rand::prelude::*;

use crate::{Format, Key, hash_value};

const KEY: Key = [7; 32];

fn hash_with_test_key(format: Format, value: impl ToString) -> String {
    hash_value(&KEY, format, &value.to_string()).unwrap()
}

/// Also checks that few values stay as they are.
fn assert_permutation(format: Format, values: impl Iterator<Item = String>) {
    let values: HashSet<_> = values.collect();
    let pairs: Vec<_> = values.iter().map(|value| (value, hash_with_test_key(format, value))).collect();
    let unchanged_count = pairs.iter().filter(|(value, result)| *value == result).count();
    assert!(unchanged_count < 40, "unchanged_count={unchanged_count} for {format:?}");
    assert!(values == pairs.into_iter().map(|(_, result)| result).collect(), "{format:?} is not a permutation");
}

#[test]
fn small_domains_are_permuted() {
    assert_permutation(Format::Number, (i16::MIN..=i16::MAX).map(|value| value.to_string()));
    assert_permutation(Format::Number, (0..10_000).map(|value| (f64::from(value) / 100.0).to_string()));
    assert_permutation(Format::Hex, (0..=u16::MAX).map(|value| format!("{value:04x}")));
    assert_permutation(Format::Text, ('A'..='Z').flat_map(|letter| (0..100).map(move |n| format!("{letter}-{n:02}"))));
}

#[test]
fn times_keep_their_precision_and_never_collide() {
    const DAY_MICROSECONDS: u64 = 86_400_000_000;
    let hash_times = |times: &HashSet<u64>, day_count: u64| -> HashSet<u64> {
        let hash_time = |time| hash_with_test_key(Format::TimeOfYear, format!("{time} {day_count} 1990")).parse();
        times.iter().map(|time| hash_time(time).unwrap()).collect()
    };
    for (day_count, step) in [(365, DAY_MICROSECONDS), (2, 1_000_000)] {
        let times = (0..day_count * DAY_MICROSECONDS).step_by(step as usize).collect();
        assert!(hash_times(&times, day_count) == times, "step={step} is not permuted");
    }
    let times = (5_000_000..6_000_000).step_by(1000).collect();
    let results = hash_times(&times, 365);
    assert!(results.len() == 1000 && results.is_disjoint(&times) && results.iter().all(|time| time % 1000 == 0));
}

#[test]
fn integers_stay_within_their_types() {
    let mut random = StdRng::seed_from_u64(1);
    let limits = [i32::MIN.into(), i32::MAX.into(), i64::MIN.into(), i64::MAX.into()];
    for value in (0..20_000).map(|_| random.random::<i128>() >> random.random_range(1..128)).chain(limits) {
        let result: i128 = hash_with_test_key(Format::Number, value).parse().unwrap();
        let describe_shape = |value: i128| {
            (value.signum(), value.to_string().len(), i32::try_from(value).is_ok(), i64::try_from(value).is_ok())
        };
        assert_eq!(describe_shape(result), describe_shape(value), "value={value}");
    }
}

#[test]
fn text_keeps_its_length_and_its_equalities() {
    let mut random = StdRng::seed_from_u64(2);
    let letters: Vec<_> = "abcXYZ019 .@éÉñЖжΩế山田😀".chars().collect();
    for _ in 0..2000 {
        let arbitrary: String = (0..random.random_range(0..20)).map(|_| random.random::<char>()).collect();
        let result = hash_with_test_key(Format::Text, &arbitrary);
        assert_eq!((result.len(), result.chars().count()), (arbitrary.len(), arbitrary.chars().count()));

        let text: String = (0..random.random_range(0..30)).map(|_| letters.choose(&mut random).unwrap()).collect();
        let result = hash_with_test_key(Format::Text, &text);
        assert_eq!(hash_with_test_key(Format::Text, text.to_uppercase()).to_uppercase(), result.to_uppercase());
        assert_eq!(
            hash_with_test_key(Format::Text, text.to_lowercase()),
            result.chars().flat_map(char::to_lowercase).collect::<String>()
        );
        assert_eq!(hash_with_test_key(Format::Text, format!("{text}  ")), format!("{result}  "));
    }
    let all_characters: String = ('\u{1}'..=char::MAX).collect();
    assert_eq!(hash_with_test_key(Format::Text, &all_characters).len(), all_characters.len());
}

#[test]
fn result_depends_on_the_key_and_on_every_character() {
    let value = "margarethamilton@example.com";
    let result = hash_with_test_key(Format::Text, value);
    let others =
        [hash_value(&[8; 32], Format::Text, value), hash_value(&KEY, Format::Text, &value.replace("com", "con"))];
    for other in others.into_iter().flatten().chain([value.to_owned()]) {
        let equal_count = result.chars().zip(other.chars()).filter(|(left, right)| left == right).count();
        assert!(equal_count < 9, "{result} resembles {other}");
    }
}

/// The alphabets come from the compiler's tables, so another version would change the hashes of existing templates.
#[test]
fn compiler_has_the_unicode_version_of_the_alphabets() {
    assert_eq!(char::UNICODE_VERSION, (17, 0, 0));
}
