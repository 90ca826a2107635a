//! Detects what a stock source keeps only in its files. The shim logs these pages on a Branchline server.

use std::collections::BTreeSet;

use branchline_cluster_client::ClusterClient;
use branchline_metadata::records::{ImportRecord, ImportRepair};
use branchline_postgres_format::{Event, PAGE_HEADER_SIZE, Prepare, Record, ResourceManager, SequenceTuple};
use branchline_redo::{is_range_map_page, restore_image};
use branchline_types::{Error, Fork, Lsn, PAGE_SIZE, Result};

use crate::connection::SourceConnection;

/// Each item has a database's OID.
pub type Repairs = BTreeSet<(u32, ImportRepair)>;

/// The locks of prepared transactions that change a relation's definition.
pub const PREPARED_LOCKS: &str = "pg_locks WHERE pid IS NULL AND locktype = 'relation'
    AND mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock')";

/// The databases that prepared transactions have renamed. They allow no login.
pub const LOCKED_DATABASES: &str = "SELECT objid FROM pg_locks
    WHERE pid IS NULL AND locktype = 'object' AND classid = 'pg_database'::regclass AND mode = 'AccessExclusiveLock'";

/// Adds to `repairs` what `record`, whose event is `event`, makes necessary.
pub fn collect_repairs(record: &Record, event: &Event, repairs: &mut Repairs) -> Result<()> {
    match event {
        Event::CreateDatabase { directory, copy_from: Some(template) } => {
            let inherited = repairs.iter().filter(|(database, _)| *database == template.database);
            repairs.extend(Vec::from_iter(inherited.map(|(_, kind)| (directory.database, *kind))));
        }
        Event::CreateFork(file) if file.fork == Fork::Init => {
            repairs.insert((file.relation.database, ImportRepair::UnloggedIndexes));
        }
        _ if record.header.resource_manager == ResourceManager::SEQUENCE
            && SequenceTuple::parse_record(record.main_data).is_some_and(|tuple| tuple.log_count > 0) =>
        {
            repairs
                .extend(record.iterate_blocks().map(|block| (block.file.relation.database, ImportRepair::Sequences)));
        }
        // The pages of a copied database. Its creation can precede the base backup.
        _ if record.header.resource_manager == ResourceManager::XLOG => {
            for block in record.iterate_blocks().filter(|block| block.file.fork == Fork::Main) {
                let Some(image) = block.image else { continue };
                let has_no_items = usize::from(image.hole_offset) == PAGE_HEADER_SIZE;
                if block.block > 0 && !has_no_items {
                    continue;
                }
                let mut page = [0; PAGE_SIZE];
                restore_image(&mut page, &image, record.end_lsn)?;
                if has_no_items && is_range_map_page(&page) {
                    repairs.insert((block.file.relation.database, ImportRepair::BrinIndexes));
                } else if SequenceTuple::parse(&page).is_some_and(|tuple| tuple.log_count > 0) {
                    repairs.insert((block.file.relation.database, ImportRepair::Sequences));
                }
            }
        }
        _ => {}
    }
    Ok(())
}

/// A prepared transaction with DDL may block a repair, or hide an object from it.
fn check_databases(databases_with_ddl: &[u32], repairs: &Repairs, first_step: &str) -> Result<()> {
    match repairs.iter().find(|(database, _)| databases_with_ddl.contains(database)) {
        Some((oid, _)) => Err(Error::refused(format!(
            "a prepared transaction has DDL in the source's database with OID {oid}; {first_step}commit it or roll it back \
            first"
        ))),
        None => Ok(()),
    }
}

/// Returns `Refused` if a prepared transaction of a running source conflicts with a repair.
pub async fn check_prepared_transactions(
    source: &mut SourceConnection,
    load_repairs: impl Future<Output = Result<Repairs>>,
) -> Result<()> {
    let rows = source.run_command(&format!("SELECT database FROM {PREPARED_LOCKS} UNION {LOCKED_DATABASES}")).await?;
    let databases: Vec<u32> = rows.iter().flatten().flat_map(|oid| oid.parse()).collect();
    if databases.is_empty() { Ok(()) } else { check_databases(&databases, &load_repairs.await?, "") }
}

/// The same for a source that has shut down at `lsn`.
pub async fn check_imported_transactions(cluster: &ClusterClient, import: &ImportRecord, lsn: Lsn) -> Result<()> {
    if import.repairs.is_empty() {
        return Ok(());
    }
    let files = cluster.fetch_start_state(import.branch, lsn).await?.cluster.files;
    let mut databases = Vec::new();
    for file in files.iter().filter(|file| file.path.starts_with(Prepare::PATH_PREFIX)) {
        databases.extend(Prepare::parse(&file.contents)?.list_databases_with_ddl()?);
    }
    check_databases(&databases, &import.repairs, "start the source, and ")
}
