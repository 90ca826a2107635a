//! Later drops of a restored table's name that its OID does not lead to: that of a rebuilt or an already restored table, or one on
//! the branch that has got `writes` since the target. The sequences of that table have issued values too, and so has each
//! other sequence that has fed a column of the same name since the target.

use std::collections::{BTreeMap, BTreeSet};

use branchline_jobs::JobContext;
use branchline_postgres_format::Oid;
use branchline_types::Lsn;
use serde::{Deserialize, Serialize};
use tokio_postgres::types::Type;

use super::open_live_session;
use super::plan::Plan;
use super::sequences::SEQUENCE_POSITION;
use crate::session::{Session, SqlResult};

/// Half of the limit on the body of a call to an agent, which has the whole task.
const MAX_INLINE_BYTES: usize = 1 << 20;

/// For the sequences `$1`, each lost position that has their OID or their name's hash, and is not behind their own.
const LIST_LOST_POSITIONS: &str = "SELECT json_build_array(seqrelid::int8, value)::text
    FROM pg_sequence, pg_get_sequence_data(seqrelid), unnest($2, $3, $4) lost (oid, name_hash, value)
    WHERE seqrelid = ANY ($1) AND (lost.oid = seqrelid OR name_hash = hashtextextended(seqrelid::regclass::text, 0))
        AND sign(seqincrement) * (value::numeric - last_value) >= 0";

/// Each of the sequences `$1` that a column owns, with its table, the hash of `SCHEMA.TABLE.COLUMN` and its own direction.
const LIST_OWNING_COLUMNS: &str = "SELECT json_build_array(seqrelid::int8, format('%I.%I', nspname, relname),
        hashtextextended(format('%I.%I.%I', nspname, relname, attname), 0), seqincrement > 0, last_value)::text
    FROM pg_sequence JOIN pg_depend ON (classid, objid, refclassid) = ('pg_class'::regclass, seqrelid, classid)
    JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid) JOIN pg_class c ON c.oid = attrelid
    JOIN pg_namespace n ON n.oid = relnamespace, pg_get_sequence_data(seqrelid) WHERE seqrelid = ANY ($1)";

/// Returns the positions of those of `sequences` that exist. If `table` exists, the restore is refused, and must wait for no lock.
/// One that is still at its `START` has issued nothing, or has lost positions.
async fn load_live_positions(live: &Session, sequences: &[Oid], table: &str) -> SqlResult<Vec<i64>> {
    let query = format!(
        "SELECT coalesce({SEQUENCE_POSITION}::text, 'null') FROM pg_sequence, pg_get_sequence_data(seqrelid) data
        WHERE seqrelid = ANY ($1) AND to_regclass($2) IS NULL AND (data.is_called OR data.last_value <> seqstart)"
    );
    let positions: Vec<Option<i64>> =
        live.query_json(&query, &[(&sequences, Type::OID_ARRAY), (&table, Type::TEXT)]).await?;
    Ok(positions.into_iter().flatten().collect())
}

/// Returns the positions of the sequences that table `name` owns at `lsn`, for those of the same columns in `source`.
async fn load_column_positions(
    context: &JobContext,
    source: &Session,
    database: Oid,
    name: &str,
    lsn: Lsn,
) -> SqlResult<Vec<(Oid, i64)>> {
    type Sequences = Vec<(Oid, (String, bool), Option<i64>)>;
    // Each sequence that a column of the table owns, with that column's name, its own direction and its position.
    let query = format!(
        "SELECT json_build_array(seqrelid::int8, json_build_array(attname, seqincrement > 0), {SEQUENCE_POSITION})::text
        FROM pg_sequence JOIN pg_depend ON (classid, objid, refclassid) = ('pg_class'::regclass, seqrelid, classid)
        JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid) WHERE attrelid = to_regclass($1)"
    );
    let restored: Sequences = source.query_json(&query, &[(&name, Type::TEXT)]).await?;
    if restored.is_empty() {
        return Ok(Vec::new());
    }
    let snapshot = context.open_snapshot(lsn);
    let session = Session::open_snapshot(&snapshot, database).await?;
    let later: Sequences = session.query_json(&query, &[(&name, Type::TEXT)]).await?;
    let find_position =
        |(oid, column, _): (Oid, (String, bool), _)| Some((oid, later.iter().find(|other| other.1 == column)?.2?));
    Ok(restored.into_iter().filter_map(find_position).collect())
}

/// What the job's branch has dropped after the target.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LaterDrops {
    /// The XID of each name's last drop, by PostgreSQL database, and by the name that `history` lists. The LSN precedes its commit,
    /// and is present if the job's snapshots can reach it.
    pub xids: BTreeMap<String, BTreeMap<String, (u64, Option<Lsn>)>>,
    /// The OID of a database, that of a sequence or zero, the hash of its name, and a position that it has lost.
    pub lost_positions: Vec<(Oid, Oid, i64, i64)>,
    /// A drop can have removed the table without listing its name, so the positions count in any case.
    pub may_lack_names: bool,
    /// Like `lost_positions`, but under each name that the sequence has lost. Those include the names of its columns.
    #[serde(default)]
    pub former_name_positions: Vec<(Oid, Oid, i64, i64)>,
    /// The OIDs of a database and of a sequence, which can still exist, and the hash of a name that it has lost.
    #[serde(default)]
    pub former_names: Vec<(Oid, Oid, i64)>,
}

/// The form of [`LaterDrops`] in a job's task.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum LaterDropsParameter {
    Inline(LaterDrops),
    /// They exceed `MAX_INLINE_BYTES`, so the job sends a [`LaterDropsQuery`]. An older agent fails with this text in its
    /// error, so it ignores no position.
    Deferred(String),
}

impl Default for LaterDropsParameter {
    fn default() -> Self {
        Self::Inline(LaterDrops::default())
    }
}

/// Has every key under which `LaterDrops::add_issued_values` can find an entry for one plan.
#[derive(Debug, Serialize, Deserialize)]
pub struct LaterDropsQuery {
    database: Oid,
    database_names: [String; 2],
    table_names: BTreeSet<String>,
    sequences: BTreeSet<Oid>,
    /// Those of the sequences and of their columns.
    name_hashes: BTreeSet<i64>,
}

impl LaterDropsQuery {
    async fn load(context: &JobContext, source: &Session, database: Oid, plan: &Plan) -> SqlResult<Self> {
        let tables = Vec::from_iter(plan.tables.iter().map(|table| table.oid));
        let query = "SELECT to_json(nspname || '.' || relname)::text FROM pg_class c
            JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY ($1)";
        let table_names: Vec<String> = source.query_json(query, &[(&tables, Type::OID_ARRAY)]).await?;
        let sequences = Vec::from_iter(plan.sequences.iter().map(|sequence| sequence.oid));
        let query =
            "SELECT hashtextextended(seqrelid::regclass::text, 0)::text FROM pg_sequence WHERE seqrelid = ANY ($1)";
        let sequence_hashes: Vec<i64> = source.query_json(query, &[(&sequences, Type::OID_ARRAY)]).await?;
        let columns: Vec<(Oid, String, i64, bool, i64)> =
            source.query_json(LIST_OWNING_COLUMNS, &[(&sequences, Type::OID_ARRAY)]).await?;
        Ok(Self {
            database,
            database_names: [source.database_name.clone(), open_live_session(context, database).await?.database_name],
            table_names: table_names.into_iter().collect(),
            sequences: sequences.into_iter().collect(),
            name_hashes: columns.iter().map(|column| column.2).chain(sequence_hashes).collect(),
        })
    }
}

impl LaterDropsParameter {
    /// See `LaterDrops::add_issued_values`.
    pub async fn add_issued_values(
        &self,
        context: &JobContext,
        source: &Session,
        database: Oid,
        examined_xid: Option<u64>,
        plan: &mut Plan,
    ) -> SqlResult<Vec<String>> {
        let drops: &LaterDrops = match self {
            Self::Inline(drops) => drops,
            Self::Deferred(_) => {
                &context.request_input(&LaterDropsQuery::load(context, source, database, plan).await?).await?
            }
        };
        drops.add_issued_values(context, source, database, examined_xid, plan).await
    }
}

impl LaterDrops {
    pub fn build_parameter(&self) -> LaterDropsParameter {
        if serde_json::to_vec(self).is_ok_and(|bytes| bytes.len() <= MAX_INLINE_BYTES) {
            return LaterDropsParameter::Inline(self.clone());
        }
        LaterDropsParameter::Deferred("upgrade the compute agent to repair a table after this many later drops".into())
    }

    pub fn select_matches(&self, query: &LaterDropsQuery) -> Self {
        let has_name = |database, name_hash| database == query.database && query.name_hashes.contains(&name_hash);
        let has_oid = |database, sequence| database == query.database && query.sequences.contains(&sequence);
        let select_xids = |database_name: &String| {
            let xids = self.xids.get(database_name)?;
            let matches = query.table_names.iter().filter_map(|name| Some((name.clone(), *xids.get(name)?)));
            Some((database_name.clone(), matches.collect()))
        };
        Self {
            xids: query.database_names.iter().filter_map(select_xids).collect(),
            lost_positions: Vec::from_iter(
                self.lost_positions.iter().copied().filter(|lost| has_oid(lost.0, lost.1) || has_name(lost.0, lost.2)),
            ),
            may_lack_names: self.may_lack_names,
            former_name_positions: Vec::from_iter(
                self.former_name_positions.iter().copied().filter(|lost| has_name(lost.0, lost.2)),
            ),
            former_names: self.former_names.iter().copied().filter(|name| has_name(name.0, name.2)).collect(),
        }
    }

    /// Makes each sequence of `plan` continue after the others that have had its column's name, whatever happened to them since.
    async fn add_successor_values(
        &self,
        context: &JobContext,
        source: &Session,
        database: Oid,
        plan: &mut Plan,
    ) -> SqlResult<()> {
        let oids = Vec::from_iter(plan.sequences.iter().map(|sequence| sequence.oid));
        if oids.is_empty() || self.former_names.is_empty() {
            return Ok(());
        }
        let columns: Vec<(Oid, String, i64, bool, i64)> =
            source.query_json(LIST_OWNING_COLUMNS, &[(&oids, Type::OID_ARRAY)]).await?;
        let live = open_live_session(context, database).await?;
        for (oid, table, name_hash, is_ascending, last_value) in columns {
            let names = self.former_names.iter().filter(|name| (name.0, name.2) == (database, name_hash));
            let successors = Vec::from_iter(names.map(|name| name.1));
            let mut values = load_live_positions(&live, &successors, &table).await?;
            // The sequence's own lost positions can include a mistaken `setval` that was corrected.
            let positions = self.former_name_positions.iter();
            let positions = positions.filter(|lost| (lost.0, lost.2) == (database, name_hash) && lost.1 != oid);
            values.extend(positions.map(|lost| lost.3));
            values.retain(|value| if is_ascending { *value >= last_value } else { *value <= last_value });
            if let Some(sequence) = plan.sequences.iter_mut().find(|sequence| sequence.oid == oid) {
                sequence.issued_values.extend(values);
            }
        }
        Ok(())
    }

    /// Adds the lost positions to `plan`, and returns warnings, unless each table's last drop is `examined_xid`. `source` is a
    /// session at the target.
    async fn add_issued_values(
        &self,
        context: &JobContext,
        source: &Session,
        database: Oid,
        examined_xid: Option<u64>,
        plan: &mut Plan,
    ) -> SqlResult<Vec<String>> {
        self.add_successor_values(context, source, database, plan).await?;
        let mut xids = self.xids.get(&source.database_name).cloned().unwrap_or_default();
        // A drop is listed under the name that its PostgreSQL database had then, which can be a later one.
        if self.xids.keys().any(|name| *name != source.database_name) {
            let live_name = open_live_session(context, database).await?.database_name;
            xids.extend(self.xids.get(&live_name).cloned().unwrap_or_default());
        }
        let query = "SELECT json_build_array(c.oid::regclass, nspname || '.' || relname)::text FROM pg_class c
            JOIN pg_namespace n ON n.oid = relnamespace
            WHERE c.oid = ANY ($1) AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid AND inhparent = ANY ($1)) ORDER BY c.oid";
        let tables = Vec::from_iter(plan.tables.iter().map(|table| table.oid));
        let (mut warnings, mut positions) = (Vec::new(), Vec::new());
        for (name, listed_name) in source.query_json::<(String, String)>(query, &[(&tables, Type::OID_ARRAY)]).await? {
            let Some(&(xid, lsn)) = xids.get(&listed_name).filter(|(xid, _)| Some(*xid) != examined_xid) else {
                continue;
            };
            warnings.push(format!(
                "Transaction {xid} dropped a later state of {name}, and the restored table lacks any changes until then. \
                 To get that state, restore it with --before-xid {xid}."
            ));
            if let Some(lsn) = lsn {
                for (oid, value) in load_column_positions(context, source, database, &name, lsn).await? {
                    positions.push((database, oid, 0, value));
                }
            }
        }
        if warnings.is_empty() && !self.may_lack_names {
            return Ok(warnings);
        }
        positions.extend(self.lost_positions.iter().filter(|position| position.0 == database));
        let (oids, hashes, values): (Vec<_>, Vec<_>, Vec<_>) =
            positions.into_iter().map(|(_, oid, hash, value)| (oid, hash, value)).collect();
        let sequences = Vec::from_iter(plan.sequences.iter().map(|sequence| sequence.oid));
        let parameters = [
            (&sequences as _, Type::OID_ARRAY),
            (&oids as _, Type::OID_ARRAY),
            (&hashes as _, Type::INT8_ARRAY),
            (&values as _, Type::INT8_ARRAY),
        ];
        let lost_positions: Vec<(Oid, i64)> = source.query_json(LIST_LOST_POSITIONS, &parameters).await?;
        for sequence in &mut plan.sequences {
            let own_positions = lost_positions.iter().filter(|(oid, _)| *oid == sequence.oid);
            sequence.issued_values.extend(own_positions.map(|(_, value)| value));
        }
        Ok(warnings)
    }
}
