//! The SQL side of the rule `hash`. The key is the statement's parameter `$1`.

use branchline_compute_shared::{SHARED_DIRECTORY_NAME, SHIM_LIBRARY_NAME};
use branchline_keyed_hash::{Format, SQL_FUNCTION_SYMBOL};

use crate::catalog::Column;

/// Holds the job's own objects until it ends.
pub const WORK_SCHEMA: &str = "pg_branchline_masking";

/// Equal values of one family have equal hashes, whatever their types.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TypeFamily {
    Text,
    Number,
    Uuid,
    Bytes,
    Address,
    Time,
}

pub fn find_type_family(column: &Column) -> Option<TypeFamily> {
    Some(match &*column.base_type_name {
        _ if column.is_citext => TypeFamily::Text,
        "text" | "character varying" | "character" | "name" => TypeFamily::Text,
        "smallint" | "integer" | "bigint" | "numeric" => TypeFamily::Number,
        "uuid" => TypeFamily::Uuid,
        "bytea" => TypeFamily::Bytes,
        "inet" => TypeFamily::Address,
        "date" | "timestamp without time zone" | "timestamp with time zone" => TypeFamily::Time,
        _ => return None,
    })
}

pub fn build_function_definition() -> String {
    format!(
        "CREATE FUNCTION {WORK_SCHEMA}.hash(text, int4, text) RETURNS text IMMUTABLE STRICT LANGUAGE C \
        AS '../{SHARED_DIRECTORY_NAME}/{SHIM_LIBRARY_NAME}', '{SQL_FUNCTION_SYMBOL}'"
    )
}

/// The invariant: values that are equal under the column's own equality get equal hashes, which the column stores
/// unrounded. The error is the reason why that cannot hold for `column`.
pub fn build_hash_expression(column: &Column, is_utf8: bool) -> Result<String, String> {
    let Column { quoted_name: value, base_type_name, type_name, .. } = column;
    let family = find_type_family(column).ok_or_else(|| format!("has the type {type_name}, which has no hash"))?;
    if column.has_nondeterministic_collation {
        return Err("has a nondeterministic collation, under which equal texts would get different hashes".into());
    }
    if column.has_negative_scale {
        return Err(format!("has the type {type_name}, whose negative scale would round its hashes"));
    }
    let call_hash = |format: Format, text: &str| format!("{WORK_SCHEMA}.hash($1, {}, {text})", format as usize);
    let text = format!("{value}::text");
    let text_format = if is_utf8 { Format::Text } else { Format::AsciiText };
    let hash_text = |format| format!("{}::{base_type_name}", call_hash(format, &text));
    Ok(match family {
        // `citext` compares the results of `lower`, so the hash must commute with that. No permutation does for a letter
        // such as U+0130, whose lowercase form is also that of another letter.
        TypeFamily::Text if column.is_citext => {
            let convert_to_lowercase = |text: &str| format!("lower({text} COLLATE \"default\")");
            let (hash, lowercase_text) = (call_hash(text_format, &text), convert_to_lowercase(&text));
            format!(
                "CASE WHEN octet_length({text}) = length({text}) AND {text} = {lowercase_text} THEN {hash} \
                WHEN {} = {} THEN {hash} ELSE {} END",
                convert_to_lowercase(&hash),
                call_hash(text_format, &lowercase_text),
                call_hash(Format::Unsupported, &text),
            )
        }
        TypeFamily::Text => call_hash(text_format, &text),
        TypeFamily::Number => hash_text(Format::Number),
        TypeFamily::Uuid => hash_text(Format::Uuid),
        TypeFamily::Address => hash_text(Format::Address),
        TypeFamily::Bytes => format!("decode({}, 'hex')", call_hash(Format::Hex, &format!("encode({value}, 'hex')"))),
        // A value keeps its calendar year, in UTC.
        TypeFamily::Time => {
            let conversion = if base_type_name == "timestamp with time zone" { " AT TIME ZONE 'UTC'" } else { "" };
            let time = format!("({value}{conversion})::timestamp");
            let start = format!("date_trunc('year', {time})");
            let fields = format!(
                "concat_ws(' ', (extract(epoch FROM {time} - {start}) * 1000000)::int8, \
                extract(day FROM {start} + interval '1 year' - {start}), extract(year FROM {time}))"
            );
            let offset = format!("{}::int8 * interval '1 microsecond'", call_hash(Format::TimeOfYear, &fields));
            format!(
                "CASE WHEN isfinite({value}) THEN (({start} + {offset}){conversion})::{base_type_name} ELSE {value} END"
            )
        }
    })
}
