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
    Date,
    Timestamp,
}

pub fn find_type_family(column: &Column) -> Option<TypeFamily> {
    Some(match &*column.base_type_name {
        _ if column.is_string => TypeFamily::Text,
        "smallint" | "integer" | "bigint" | "numeric" => TypeFamily::Number,
        "uuid" => TypeFamily::Uuid,
        "bytea" => TypeFamily::Bytes,
        "inet" => TypeFamily::Address,
        "date" => TypeFamily::Date,
        "timestamp without time zone" | "timestamp with time zone" => TypeFamily::Timestamp,
        _ => return None,
    })
}

pub fn build_function_definition() -> String {
    format!(
        "CREATE FUNCTION {WORK_SCHEMA}.hash(text, int4, text) RETURNS text IMMUTABLE STRICT LANGUAGE C \
        AS '../{SHARED_DIRECTORY_NAME}/{SHIM_LIBRARY_NAME}', '{SQL_FUNCTION_SYMBOL}'"
    )
}

/// Returns `None` if the column's type has no hash.
pub fn build_hash_expression(column: &Column, is_utf8: bool) -> Option<String> {
    let Column { quoted_name: value, base_type_name, .. } = column;
    let call_hash = |format: Format, text: String| format!("{WORK_SCHEMA}.hash($1, {}, {text})", format as usize);
    // A value keeps its calendar year, in UTC. `unit` is an interval of `unit_seconds`.
    let hash_within_year = |unit: &str, unit_seconds: &str| {
        let start = format!("date_trunc('year', {value}::timestamp)");
        let [index, count] = [format!("{value}::timestamp"), format!("{start} + interval '1 year'")]
            .map(|time| format!("(extract(epoch FROM {time} - {start}) / {unit_seconds})::int8"));
        let index = call_hash(Format::Index, format!("concat_ws(' ', {index}, {count}, extract(year FROM {value}))"));
        format!(
            "CASE WHEN isfinite({value}) THEN ({start} + {index}::int8 * interval '{unit}')::{base_type_name} ELSE {value} END"
        )
    };
    let hash_text = |format| format!("{}::{base_type_name}", call_hash(format, format!("{value}::text")));
    Some(match find_type_family(column)? {
        TypeFamily::Text => call_hash(if is_utf8 { Format::Text } else { Format::AsciiText }, format!("{value}::text")),
        TypeFamily::Number => hash_text(Format::Number),
        TypeFamily::Uuid => hash_text(Format::Uuid),
        TypeFamily::Address => hash_text(Format::Address),
        TypeFamily::Bytes => format!("decode({}, 'hex')", call_hash(Format::Hex, format!("encode({value}, 'hex')"))),
        TypeFamily::Date => hash_within_year("1 day", "86400"),
        TypeFamily::Timestamp => hash_within_year("1 microsecond", "0.000001"),
    })
}
