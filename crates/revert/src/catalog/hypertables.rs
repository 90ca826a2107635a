//! TimescaleDB's tables, which PostgreSQL's catalogs describe as ordinary inheritance trees.

use branchline_postgres_format::Oid;
use serde::Deserialize;

use crate::session::{Session, SqlResult};

#[derive(Default, Deserialize)]
pub struct Hypertables {
    /// Their constraints cover their chunks.
    pub roots: Vec<Oid>,
    /// Another table has some of their rows, up to 1,000 in one tuple.
    pub compressed_chunks: Vec<Oid>,
}

/// It reads the extension's views, which are stable across its versions, unlike its catalogs.
pub async fn load_hypertables(session: &Session) -> SqlResult<Hypertables> {
    if session.client.query_typed("SELECT FROM pg_extension WHERE extname = 'timescaledb'", &[]).await?.is_empty() {
        return Ok(Hypertables::default());
    }
    let query = "SELECT json_build_object( \
        'roots', ARRAY(SELECT c.oid::int8 FROM timescaledb_information.hypertables \
            JOIN pg_namespace n ON nspname = hypertable_schema JOIN pg_class c ON (relnamespace, relname) = (n.oid, hypertable_name)), \
        'compressed_chunks', ARRAY(SELECT c.oid::int8 FROM timescaledb_information.chunks \
            JOIN pg_namespace n ON nspname = chunk_schema JOIN pg_class c ON (relnamespace, relname) = (n.oid, chunk_name) \
            WHERE is_compressed))::text";
    Ok(session.query_json(query, &[]).await?.remove(0))
}
