//! Tells whether a primary's state still fits in a replacement that has lower limits.
//!
//! `required_settings` covers the state at the replacement's start. What is added later fails only at its promotion,
//! when the old server can no longer continue.

use branchline_types::{Error, Result};
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::admin::convert_sql_error;

/// Each limit's setting, and the query for its use.
const LIMITS: [(&str, &str); 6] = [
    ("max_prepared_transactions", "count(*) FROM pg_catalog.pg_prepared_xact()"),
    ("max_active_replication_origins", "count(*) FROM pg_catalog.pg_show_replication_origin_status()"),
    // A slot that is being created has only its directory so far. The commit hold delays those that have none yet.
    (
        "max_replication_slots",
        "count(*) FROM pg_catalog.pg_ls_dir('pg_replslot') AS name
        WHERE name NOT IN (SELECT slot_name FROM pg_catalog.pg_get_replication_slots() WHERE temporary)",
    ),
    (
        "wal_level",
        "least(count(*), 1) FROM pg_catalog.pg_ls_dir('pg_replslot') AS name WHERE name NOT IN (
            SELECT slot_name FROM pg_catalog.pg_get_replication_slots() WHERE temporary OR slot_type = 'physical')",
    ),
    (
        "max_locks_per_transaction",
        "count(*) FROM pg_catalog.pg_lock_status()
        WHERE pid IS NULL AND mode <> 'SIReadLock' AND EXISTS (SELECT FROM pg_catalog.pg_prepared_xact())",
    ),
    (
        "max_pred_locks_per_transaction",
        "count(*) FROM pg_catalog.pg_lock_status()
        WHERE pid IS NULL AND mode = 'SIReadLock' AND EXISTS (SELECT FROM pg_catalog.pg_prepared_xact())",
    ),
];

/// Returns one value for each of `LIMITS`, computed as in `required_settings`. `SHOW` waits for no lock on a catalog,
/// which a standby may hold until its feed starts.
pub async fn read_capacities(session: &Client) -> Result<Vec<i64>> {
    let names = LIMITS.iter().map(|(name, _)| *name).chain(["max_connections"]);
    let statements: String = names.map(|name| format!("SHOW {name};")).collect();
    let messages = session.simple_query(&statements).await.map_err(convert_sql_error)?;
    let parse_value = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => row.get(0).map(|value| value.parse().unwrap_or(i64::from(value == "logical"))),
        _ => None,
    };
    let values: Vec<i64> = messages.iter().filter_map(parse_value).collect();
    let [prepared, origins, slots, is_logical, locks, predicate_locks, connections] = values[..] else {
        return Err(Error::internal(format!("{statements} returned {values:?}")));
    };
    let process_count = connections + prepared;
    Ok(vec![prepared, origins, slots, is_logical, locks * process_count, predicate_locks * process_count])
}

/// The indexes in `LIMITS` at which a replacement has less capacity than its primary, each with that capacity.
pub struct LoweredLimits(Vec<(usize, i64)>);

impl LoweredLimits {
    pub async fn find_limits(primary_session: &Client, replacement_capacities: &[i64]) -> Result<Self> {
        let capacities = replacement_capacities.iter().zip(read_capacities(primary_session).await?).enumerate();
        Ok(Self(capacities.filter(|(_, (new, old))| *new < old).map(|(index, (new, _))| (index, *new)).collect()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns `Refused` if the primary uses more than one of them allows.
    pub async fn check_use(&self, primary_session: &Client) -> Result<()> {
        let items: Vec<_> = self.0.iter().map(|(index, _)| format!("(SELECT {})", LIMITS[*index].1)).collect();
        let query = format!("SELECT ARRAY[{}]", items.join(", "));
        let counts: Vec<i64> = primary_session.query_typed_one(&query, &[]).await.map_err(convert_sql_error)?.get(0);
        match self.0.iter().zip(counts).find(|((_, capacity), count)| count > capacity) {
            Some(((index, _), _)) => Err(Error::refused(format!(
                "the branch has outgrown the replacement's {} during the swap; another swap raises it as far as needed",
                LIMITS[*index].0
            ))),
            None => Ok(()),
        }
    }
}
