//! The little SQL lexing that restoring prepared statements needs.

const MAX_IDENTIFIER_BYTES: usize = 63;

fn is_identifier_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

fn count_leading(text: &[u8], is_included: impl Fn(u8) -> bool) -> usize {
    text.iter().take_while(|&&byte| is_included(byte)).count()
}

/// `text` starts with the quote character.
fn measure_quoted(text: &[u8], has_backslash_escapes: bool) -> usize {
    let mut index = 1;
    while index < text.len() {
        let is_quote = text[index] == text[0];
        if is_quote && text.get(index + 1) != Some(&text[0]) {
            return index + 1;
        }
        index += if is_quote || (has_backslash_escapes && text[index] == b'\\') { 2 } else { 1 };
    }
    text.len()
}

fn measure_block_comment(text: &[u8]) -> usize {
    let (mut index, mut depth) = (2, 1);
    while index < text.len() && depth > 0 {
        (index, depth) = match text[index..] {
            [b'/', b'*', ..] => (index + 2, depth + 1),
            [b'*', b'/', ..] => (index + 2, depth - 1),
            _ => (index + 1, depth),
        };
    }
    index
}

/// `text` starts with `$`, which also starts a parameter such as `$1`.
fn measure_dollar_quoted(text: &[u8]) -> usize {
    let tag_end = 1 + count_leading(&text[1..], is_identifier_byte);
    if text.get(tag_end) != Some(&b'$') || text[1].is_ascii_digit() {
        return tag_end;
    }
    let (delimiter, rest) = text.split_at(tag_end + 1);
    let content_length = rest.windows(delimiter.len()).position(|window| window == delimiter);
    content_length.map_or(text.len(), |length| length + 2 * delimiter.len())
}

/// Returns the length of the first token, and whether it is neither white space nor a comment.
fn measure_token(text: &[u8]) -> (usize, bool) {
    match text {
        [b'-', b'-', ..] => (count_leading(text, |byte| byte != b'\n' && byte != b'\r'), false),
        [b'/', b'*', ..] => (measure_block_comment(text), false),
        [b'e' | b'E', b'\'', ..] => (1 + measure_quoted(&text[1..], true), true),
        [b'\'' | b'"', ..] => (measure_quoted(text, false), true),
        [b'$', ..] => (measure_dollar_quoted(text), true),
        _ if is_identifier_byte(text[0]) => {
            (count_leading(text, |byte| is_identifier_byte(byte) || byte == b'$'), true)
        }
        _ => (1, !text[0].is_ascii_whitespace()),
    }
}

fn normalize_identifier(token: &[u8]) -> Vec<u8> {
    let mut name = match token {
        [b'"', quoted @ .., b'"'] => quoted.split(|&byte| byte == b'"').step_by(2).collect::<Vec<_>>().join(&b'"'),
        _ => token.to_ascii_lowercase(),
    };
    name.truncate(MAX_IDENTIFIER_BYTES);
    name
}

/// Returns the statement that prepares `name`, without leading comments, unless `text` has different ones.
///
/// `pg_prepared_statements` shows the whole query string that created a statement. Running all of it again would repeat
/// its other statements.
pub fn find_prepare_statement<'a>(text: &'a [u8], name: &[u8]) -> Option<&'a [u8]> {
    let (mut matches, mut tokens) = (Vec::new(), Vec::new());
    let (mut statement_start, mut index) = (0, 0);
    while index < text.len() {
        let (length, is_significant) = measure_token(&text[index..]);
        let token = &text[index..index + length];
        if tokens.is_empty() {
            statement_start = index;
        }
        tokens.extend(is_significant.then_some(token));
        index += length;
        if token == b";" || index == text.len() {
            if let [keyword, identifier, next, ..] = tokens[..]
                && keyword.eq_ignore_ascii_case(b"prepare")
                && normalize_identifier(identifier) == name
                && (next == b"(" || next.eq_ignore_ascii_case(b"as"))
            {
                matches.push(&text[statement_start..index - usize::from(token == b";")]);
            }
            tokens.clear();
        }
    }
    matches.dedup();
    (matches.len() == 1).then(|| matches[0])
}

/// Tells whether `text` is one statement that `EXPLAIN` accepts.
pub fn is_plannable(text: &[u8]) -> bool {
    let text = text.trim_ascii();
    let keyword = text[..count_leading(text, is_identifier_byte)].to_ascii_lowercase();
    let has_one_statement = !text.strip_suffix(b";").unwrap_or(text).contains(&b';');
    has_one_statement && matches!(&keyword[..], b"select" | b"insert" | b"update" | b"delete" | b"merge" | b"with")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_named_statement_is_returned() {
        for (before, statement, after, name) in [
            ("prepare a as select;", "prepare a as select", "", "a"),
            ("", "PREPARE A AS SELECT 1", "", "a"),
            ("delete from t; ", "prepare a(int) as select $1, ';', e'\\';', $x$;$$;$x$", "; drop table t", "a"),
            ("select 'prepare a as select 2;'; /* /* ; */ ; */ ", "prepare -- ;\n a as select 1", "", "a"),
            ("prepare a as select 1;", r#"prepare "B"";" as select 2"#, ";prepare c as select 3", "B\";"),
        ] {
            let text = [before, statement, after].concat();
            assert_eq!(find_prepare_statement(text.as_bytes(), name.as_bytes()), Some(statement.as_bytes()), "{text}");
        }
    }

    #[test]
    fn ambiguous_and_malformed_text_gives_no_statement() {
        let repeated = "prepare a as select 1; deallocate a; prepare a as select 2";
        for text in [repeated, "prepare transaction 'a'", "", "$", "$$", "'", "e'\\", "/*", "\""] {
            assert_eq!(find_prepare_statement(text.as_bytes(), b"a"), None, "{text}");
        }
    }
}
