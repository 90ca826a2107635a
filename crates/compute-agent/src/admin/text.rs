//! Moves catalog text between the agent and PostgreSQL as bytes, which neither side converts or validates.

use branchline_types::{CatalogText, Error, Result};
use postgres_protocol::escape::escape_literal;
use serde::de::DeserializeOwned;
use tokio_postgres::Client;
use tokio_postgres::types::{FromSql, Type};

use super::convert_sql_error;

struct RawValue(CatalogText);

impl FromSql<'_> for RawValue {
    fn from_sql(_: &Type, bytes: &[u8]) -> Result<Self, Box<dyn std::error::Error + Sync + Send>> {
        Ok(Self(CatalogText(bytes.to_vec())))
    }

    fn accepts(value_type: &Type) -> bool {
        [Type::TEXT, Type::JSON].contains(value_type)
    }
}

/// Runs a query whose only value is a JSON text. In `T`, a string that may not be ASCII must be a [`CatalogText`].
pub async fn query_json<T: DeserializeOwned>(session: &Client, query: &str) -> Result<T> {
    let row = session.query_typed_one(query, &[]).await.map_err(convert_sql_error)?;
    let RawValue(json) = row.try_get(0).map_err(Error::internal)?;
    serde_json::from_str(&json.decode_latin1()).map_err(Error::internal)
}

/// Returns an ASCII expression of the type `text` that has exactly `bytes`, in a database of any encoding.
pub fn build_text_expression(bytes: impl AsRef<[u8]>) -> String {
    let bytes = bytes.as_ref();
    if let Ok(text) = str::from_utf8(bytes)
        && text.is_ascii()
    {
        return format!("{}::text", escape_literal(text));
    }
    // PostgreSQL validates literals, parameters and conversions from `bytea`, but not a cast from `"char"`.
    let codes: Vec<_> = bytes.iter().map(|byte| byte.cast_signed().to_string()).collect();
    format!(
        "(SELECT string_agg(concat(code::\"char\"::bpchar), '' ORDER BY index) \
        FROM unnest('{{{}}}'::int4[]) WITH ORDINALITY AS bytes (code, index))",
        codes.join(",")
    )
}

/// Like [`build_text_expression`], for the type `name`.
pub fn build_name_expression(bytes: impl AsRef<[u8]>) -> String {
    format!("{}::name", build_text_expression(bytes))
}
