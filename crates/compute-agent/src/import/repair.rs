//! Repairs what a stock source keeps only in its files. The shim logs these pages on a Branchline server.

use std::collections::BTreeSet;

use branchline_metadata::records::{ImportRecord, ImportRepair};
use branchline_postgres_format::{Event, PAGE_HEADER_SIZE, Record, ResourceManager, SequenceTuple};
use branchline_redo::{is_range_map_page, restore_image};
use branchline_types::{CatalogText, Error, Fork, PAGE_SIZE, Result};

use super::connection::SourceConnection;
use crate::admin::{AdminSessions, convert_sql_error, query_json};

/// Each item has a database's OID.
pub type Repairs = BTreeSet<(u32, ImportRepair)>;

/// The locks of prepared transactions that change a relation's definition.
const PREPARED_LOCKS: &str = "pg_locks WHERE pid IS NULL AND locktype = 'relation'
    AND mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock')";

/// Skips the values that the source may have issued without WAL. Each commit releases one sequence's lock.
fn build_advance_statement() -> String {
    format!(
        "DO $$ DECLARE definition record; state record; BEGIN
            -- A relation that such a transaction has created is invisible, and may be a sequence.
            FOR definition IN SELECT relation::regclass AS name FROM {PREPARED_LOCKS}
                AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
                AND relation NOT IN (SELECT oid FROM pg_class WHERE relkind <> 'S')
            LOOP
                RAISE 'a prepared transaction changes the relation %; finish it on the source, and import again', definition.name;
            END LOOP;
            FOR definition IN SELECT pg_sequence.* FROM pg_sequence JOIN pg_class ON oid = seqrelid WHERE relpersistence = 'p' LOOP
                EXECUTE format('SELECT last_value, log_cnt FROM %s', definition.seqrelid::regclass) INTO state;
                PERFORM setval(definition.seqrelid, greatest(definition.seqmin, least(definition.seqmax,
                    state.last_value + state.log_cnt::numeric * definition.seqincrement))::int8) WHERE state.log_cnt > 0;
                COMMIT;
            END LOOP;
        END $$"
    )
}

/// Only a prepared transaction can hold a lock. An invalid index is neither read nor changed until its `REINDEX`.
fn build_reindex_statement(condition: &str) -> String {
    format!(
        "DO $$ DECLARE name regclass; BEGIN
            FOR name IN SELECT oid FROM pg_class JOIN pg_index ON indexrelid = oid
                WHERE relkind = 'i' AND relpersistence <> 't' AND indisvalid AND {condition}
            LOOP
                BEGIN
                    EXECUTE format('REINDEX INDEX %s', name);
                EXCEPTION WHEN lock_not_available THEN
                    UPDATE pg_index SET indisvalid = false, indisready = false WHERE indexrelid = name;
                    RAISE WARNING 'a prepared transaction locks the table of index %, which needs REINDEX', name;
                END;
                COMMIT;
            END LOOP;
        END $$"
    )
}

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

/// Returns `Refused` if the source has a prepared transaction that may block a repair, or hide an object from it.
pub async fn check_prepared_transactions(
    source: &mut SourceConnection,
    load_repairs: impl Future<Output = Result<Repairs>>,
) -> Result<()> {
    let rows = source.run_command(&format!("SELECT DISTINCT database FROM {PREPARED_LOCKS}")).await?;
    let repairs = if rows.is_empty() { Repairs::new() } else { load_repairs.await? };
    match rows
        .iter()
        .flatten()
        .flat_map(|oid| oid.parse::<u32>())
        .find(|oid| repairs.iter().any(|(database, _)| database == oid))
    {
        Some(oid) => Err(Error::refused(format!(
            "a prepared transaction has DDL in the source's database with OID {oid}; commit it or roll it back first"
        ))),
        None => Ok(()),
    }
}

/// Call it before any client can connect. It can be repeated.
pub async fn apply_repairs(admin: &AdminSessions, import: &ImportRecord) -> Result<()> {
    let query = "SELECT to_json(ARRAY(SELECT json_build_array(oid::int8, datname) FROM pg_database))";
    for (oid, name) in query_json::<Vec<(u32, CatalogText)>>(&admin.open_session().await?, query).await? {
        for (_, kind) in import.repairs.iter().filter(|(database, _)| *database == oid) {
            let Some(session) = admin.open_unfenced_session_in(&name).await? else { continue };
            let statement = match kind {
                ImportRepair::Sequences => build_advance_statement(),
                ImportRepair::BrinIndexes => {
                    build_reindex_statement("relam = (SELECT oid FROM pg_am WHERE amname = 'brin')")
                }
                // Their tables are empty. 16384 is `FirstNormalObjectId`.
                ImportRepair::UnloggedIndexes => build_reindex_statement("relpersistence = 'u' AND relam >= 16384"),
            };
            let result = session.batch_execute(&statement).await.map_err(convert_sql_error);
            result.map_err(|error| error.add_context(format!("repairing {kind:?} in database {name}")))?;
        }
    }
    Ok(())
}
