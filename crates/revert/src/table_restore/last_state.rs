//! Examines a table just before its drop, if the target is earlier. Its sequences have issued values until then.

use branchline_jobs::{JobContext, Snapshot};
use branchline_postgres_format::Oid;
use branchline_types::Lsn;
use serde::{Deserialize, Serialize};
use tokio_postgres::types::Type;

use super::plan::{Plan, Table};
use super::sequences::load_sequences;
use crate::session::{Session, SqlResult};

/// For the table `$1` and each descendant, a query whose result changes with each committed write.
const LIST_DIGEST_QUERIES: &str = "WITH RECURSIVE members (oid) AS (SELECT $1 UNION SELECT inhrelid FROM pg_inherits JOIN members ON inhparent = oid)
    SELECT to_json(format('SELECT to_json((%s, count(*), sum(hashxid(xmin)))::text)::text FROM ONLY %s HAVING count(*) > 0', oid, oid::regclass))::text
    FROM members JOIN pg_class USING (oid) WHERE relkind = 'r' ORDER BY oid";

/// A state after the target: the one just before a transaction that drops any table, or the branch's head.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LaterPoint {
    pub lsn: Lsn,
    pub drop_xid: Option<u64>,
}

async fn compute_digests(session: &Session, table: Oid) -> SqlResult<Vec<String>> {
    let mut digests = Vec::new();
    for query in session.query_json::<String>(LIST_DIGEST_QUERIES, &[(&table, Type::OID)]).await? {
        digests.extend(session.query_json(&query, &[]).await?);
    }
    Ok(digests)
}

pub struct LastState<'a> {
    point: LaterPoint,
    session: Session,
    _snapshot: Snapshot<'a>,
}

impl<'a> LastState<'a> {
    /// Returns the last of `points`, which ascend, that has `table`. A name would not follow it through a rename.
    pub async fn find(
        context: &'a JobContext,
        database: Oid,
        table: Oid,
        mut points: &[LaterPoint],
    ) -> SqlResult<Option<Self>> {
        context.report_progress("finding the table's drop".into());
        let mut last_state = None;
        while !points.is_empty() {
            let index = (points.len() - 1) / 2;
            let snapshot = context.open_snapshot(points[index].lsn);
            let session = Session::open_snapshot(&snapshot, database).await?;
            let query = "SELECT EXISTS (SELECT FROM pg_class WHERE oid = $1)::text";
            if session.query_json(query, &[(&table, Type::OID)]).await?[0] {
                last_state = Some(Self { point: points[index], session, _snapshot: snapshot });
                points = &points[index + 1..];
            } else {
                points = &points[..index];
            }
        }
        Ok(last_state)
    }

    /// Returns the XID of the drop, unless the table has lost its name by then. That transaction can also drop the name's next table.
    pub async fn find_examined_xid(&self, table: &Table) -> SqlResult<Option<u64>> {
        let query = "SELECT (to_regclass($1)::oid IS NOT DISTINCT FROM $2)::text";
        let parameters = [(&table.original_name as _, Type::TEXT), (&table.oid as _, Type::OID)];
        let has_name: bool = self.session.query_json(query, &parameters).await?[0];
        Ok(self.point.drop_xid.filter(|_| has_name))
    }

    pub async fn add_issued_values(&self, plan: &mut Plan) -> SqlResult<()> {
        for later in load_sequences(&self.session, &plan.tables).await? {
            let Some(sequence) = plan.sequences.iter_mut().find(|sequence| sequence.oid == later.oid) else { continue };
            sequence.issued_values.extend(later.position);
            if later.is_unlogged {
                sequence.issued_values.extend(later.load_column_bounds(&self.session).await?);
            }
        }
        Ok(())
    }

    /// Returns a warning if the rows differ from those of `rows`, the snapshot at the target.
    pub async fn compare_rows(self, rows: &Snapshot<'_>, database: Oid, plan: &Plan) -> SqlResult<Option<String>> {
        let (source, table) = (Session::open_snapshot(rows, database).await?, &plan.tables[0]);
        let (restored, last) =
            tokio::try_join!(compute_digests(&source, table.oid), compute_digests(&self.session, table.oid))?;
        let next_step = self.point.drop_xid.map_or_else(String::new, |xid| {
            format!(" To keep those changes, drop it and restore it with --before-xid {xid}.")
        });
        let name = &table.original_name;
        Ok((restored != last).then(|| {
            format!("{name} was written after the target, and the restored table lacks those changes.{next_step}")
        }))
    }
}
