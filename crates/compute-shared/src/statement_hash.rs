//! Tells whether two statements differ only in their constants.

use std::collections::BTreeSet;

fn add_byte(hash: u64, byte: &u8) -> u64 {
    hash.wrapping_mul(0x100_0000_01b3) ^ u64::from(*byte)
}

/// Tells whether `token` can be in one list of constants and absent from the next, like `NULL` or a cast.
fn is_part_of_constant(previous_token: &[u8], token: &[u8], rest: &[u8]) -> bool {
    let is_any = |token: &[u8], words: &[&str]| words.iter().any(|word| token.eq_ignore_ascii_case(word.as_bytes()));
    is_any(token, &["true", "false", "null"]) && !is_any(previous_token, &["is", "not"])
        || is_any(token, &["e"]) && rest.starts_with(b"'")
        || [previous_token, token].contains(&&b":"[..])
}

/// Ignores constants and parameters, and the lengths of their lists. An element can have a cast or a call, so a name or an operator
/// counts only once inside each outermost pair of parentheses or brackets.
pub fn hash_statement(mut hash: u64, text: &[u8]) -> u64 {
    // An unpaired quote, as in a comment, starts no string.
    let has_paired_quotes = text.iter().filter(|&&byte| byte == b'\'').count() % 2 == 0;
    let is_word_byte = |byte: &u8| byte.is_ascii_alphanumeric() || !byte.is_ascii() || b"_$\"".contains(byte);
    let (mut rest, mut depth, mut nested_tokens) = (text, 0_usize, BTreeSet::new());
    let mut previous_token = &b""[..];
    while let [first, following @ ..] = rest {
        let length = 1 + match first {
            b'\'' if has_paired_quotes => following.iter().position(|byte| byte == first).map_or(0, |index| index + 1),
            _ if is_word_byte(first) => following.iter().take_while(|byte| is_word_byte(byte)).count(),
            _ => 0,
        };
        let token;
        (token, rest) = rest.split_at(length);
        match token {
            b"(" | b"[" => depth += 1,
            b")" | b"]" => {
                depth = depth.saturating_sub(1);
                if depth == 0 {
                    nested_tokens.clear();
                }
            }
            [b'0'..=b'9' | b'\'' | b',', ..] | [b'$', b'0'..=b'9', ..] => {}
            b"-" | b"." if rest.first().is_some_and(u8::is_ascii_digit) => {}
            _ if first.is_ascii_whitespace() => continue,
            _ if depth > 0 && (is_part_of_constant(previous_token, token, rest) || !nested_tokens.insert(token)) => {}
            _ => hash = token.iter().fold(hash, add_byte),
        }
        previous_token = token;
    }
    hash
}

#[test]
fn only_constants_and_lengths_of_lists_are_ignored() {
    let hash_condition =
        |condition: &str| hash_statement(1, format!("DELETE FROM orders WHERE {condition}").as_bytes());
    for [batch, last_batch] in [
        ["id IN ($1, $2, $10)", "id IN ($1)"],
        ["id IN ($1::INTEGER, $2::INTEGER)", "id IN ($1::INTEGER)"],
        ["id IN (CAST('a' AS uuid), CAST('it''s' AS uuid))", "id IN (CAST('b' AS uuid))"],
        ["(id, day) IN (VALUES (1, 2), (3, 4))", "(id, day) IN (VALUES (5, 6))"],
        ["total = ANY (ARRAY[-1.5, 2])", "total = ANY (ARRAY[3])"],
        ["total > -20", "total > 0.5"],
        ["(id, paid) IN (VALUES (1, true), (2, NULL))", "(id, paid) IN (VALUES (3, FALSE))"],
        ["(id, day) IN (VALUES (1, '2027-01-01'::date), (2, E'a'))", "(id, day) IN (VALUES (3, NULL))"],
    ] {
        assert_eq!(hash_condition(batch), hash_condition(last_batch), "{batch}");
    }
    for [batch, other] in [
        ["id <= 2000", "id = 9000"],
        ["(id <= 2000)", "(id = 9000)"],
        ["day_1 = 5", "day_2 = 5"],
        ["(paid IS TRUE)", "(paid IS FALSE)"],
        ["paid = true", "paid = false"],
        ["id IN (1)", "id NOT IN (1)"],
        ["total - 1 = 0", "total + 1 = 0"],
    ] {
        assert_ne!(hash_condition(batch), hash_condition(other), "{batch}");
    }
}
