//! Typed results of catalog queries.

use branchline_types::{Error, Result};
use serde::de::DeserializeOwned;
use tokio_postgres::Client;

use crate::admin::convert_sql_error;

/// Runs a query whose only value is a JSON text.
pub async fn query_json<T: DeserializeOwned>(session: &Client, query: &str) -> Result<T> {
    let row = session.query_typed_one(query, &[]).await.map_err(convert_sql_error)?;
    serde_json::from_str(row.get(0)).map_err(Error::internal)
}
