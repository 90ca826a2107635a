//! Repairs what a stock source keeps only in its files. The shim logs these pages on a Branchline server.

use std::collections::BTreeSet;

use branchline_metadata::records::{ImportRecord, ImportRepair};
use branchline_postgres_format::{Event, PAGE_HEADER_SIZE, Prepare, Record, ResourceManager, SequenceTuple};
use branchline_redo::{is_range_map_page, restore_image};
use branchline_types::{CatalogText, Error, Fork, Lsn, PAGE_SIZE, Result};

use super::connection::SourceConnection;
use crate::admin::{AdminSessions, convert_sql_error, query_json};
use crate::cluster_client::ClusterClient;

/// Each item has a database's OID.
pub type Repairs = BTreeSet<(u32, ImportRepair)>;

/// The locks of prepared transactions that change a relation's definition.
const PREPARED_LOCKS: &str = "pg_locks WHERE pid IS NULL AND locktype = 'relation'
    AND mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock')";

/// The databases that prepared transactions have renamed. They allow no login.
const LOCKED_DATABASES: &str = "SELECT objid FROM pg_locks
    WHERE pid IS NULL AND locktype = 'object' AND classid = 'pg_database'::regclass AND mode = 'AccessExclusiveLock'";
const LOCK_HINT: &str = "finish it on the source and import again, or run `database cutover --force` to skip what it locks, \
    and after it has ended, call nextval 32 times on those sequences and REINDEX those indexes";
/// Users can drop `plpgsql`. The language is dropped with its temporary functions, at the latest.
const CREATE_LANGUAGE: &str = "DROP LANGUAGE IF EXISTS branchline_repair;
    CREATE FUNCTION pg_temp.handle_call() RETURNS language_handler LANGUAGE c AS '$libdir/plpgsql', 'plpgsql_call_handler';
    CREATE FUNCTION pg_temp.handle_block(internal) RETURNS void STRICT LANGUAGE c AS '$libdir/plpgsql', 'plpgsql_inline_handler';
    CREATE LANGUAGE branchline_repair HANDLER pg_temp.handle_call INLINE pg_temp.handle_block";

/// Skips the values that the source may have issued without WAL. Each commit releases one sequence's lock.
/// `lock_level` is the level at which a locked object is reported.
fn build_advance_statement(lock_level: &str) -> String {
    format!(
        "DO LANGUAGE branchline_repair $$ DECLARE definition record; state record; name regclass; locked oid[]; BEGIN
            -- A relation that such a transaction has created is invisible, and may be a sequence.
            locked := ARRAY(SELECT relation FROM {PREPARED_LOCKS}
                AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
                AND relation NOT IN (SELECT oid FROM pg_class WHERE relkind <> 'S'));
            FOREACH name IN ARRAY locked LOOP
                RAISE {lock_level} 'a prepared transaction changes the relation %; {LOCK_HINT}', name;
            END LOOP;
            FOR definition IN SELECT pg_sequence.* FROM pg_sequence JOIN pg_class ON oid = seqrelid
                WHERE relpersistence = 'p' AND oid <> ALL (locked)
            LOOP
                EXECUTE format('SELECT last_value, log_cnt FROM %s', definition.seqrelid::regclass) INTO state;
                PERFORM setval(definition.seqrelid, greatest(definition.seqmin, least(definition.seqmax,
                    state.last_value + state.log_cnt::numeric * definition.seqincrement))::int8) WHERE state.log_cnt > 0;
                COMMIT;
            END LOOP;
        END $$"
    )
}

/// Only a prepared transaction can hold a lock. An invalid index is neither read nor changed until its `REINDEX`.
fn build_reindex_statement(condition: &str, lock_level: &str) -> String {
    format!(
        "DO LANGUAGE branchline_repair $$ DECLARE name regclass; BEGIN
            FOR name IN SELECT oid FROM pg_class JOIN pg_index ON indexrelid = oid
                WHERE relkind = 'i' AND relpersistence <> 't' AND indisvalid AND {condition}
            LOOP
                BEGIN
                    EXECUTE format('REINDEX INDEX %s', name);
                EXCEPTION WHEN lock_not_available THEN
                    BEGIN
                        UPDATE pg_index SET indisvalid = false, indisready = false WHERE indexrelid = name;
                        RAISE WARNING 'a prepared transaction locks the table of index %, which needs REINDEX', name;
                    EXCEPTION WHEN lock_not_available THEN
                        RAISE {lock_level} 'a prepared transaction changes the index %; {LOCK_HINT}', name;
                    END;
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

/// Call it before any client can connect. It can be repeated.
pub async fn apply_repairs(admin: &AdminSessions, import: &ImportRecord, skips_locked_objects: bool) -> Result<()> {
    let query = format!(
        "SELECT to_json(ARRAY(SELECT json_build_array(oid::int8, datname, oid IN ({LOCKED_DATABASES})) FROM pg_database))"
    );
    let databases: Vec<(u32, CatalogText, bool)> = query_json(&admin.open_session().await?, &query).await?;
    let lock_level = if skips_locked_objects { "WARNING" } else { "EXCEPTION" };
    for (oid, name, is_locked) in databases {
        for (_, kind) in import.repairs.iter().filter(|(database, _)| *database == oid) {
            if is_locked && skips_locked_objects {
                tracing::warn!(%name, ?kind, "a database that a prepared transaction renames was not repaired");
                continue;
            } else if is_locked {
                return Err(Error::internal(format!("a prepared transaction renames database {name}; {LOCK_HINT}")));
            }
            let Some(session) = admin.open_unfenced_session_in(&name).await? else { continue };
            let statement = match kind {
                ImportRepair::Sequences => build_advance_statement(lock_level),
                ImportRepair::BrinIndexes => {
                    build_reindex_statement("relam = (SELECT oid FROM pg_am WHERE amname = 'brin')", lock_level)
                }
                // Their tables are empty. 16384 is `FirstNormalObjectId`.
                ImportRepair::UnloggedIndexes => {
                    build_reindex_statement("relpersistence = 'u' AND relam >= 16384", lock_level)
                }
            };
            // A block that commits must be a request of its own.
            for statement in [CREATE_LANGUAGE, &statement, "DISCARD TEMP"] {
                let result = session.batch_execute(statement).await.map_err(convert_sql_error);
                result.map_err(|error| error.add_context(format!("repairing {kind:?} in database {name}")))?;
            }
        }
    }
    Ok(())
}
