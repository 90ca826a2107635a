//! Applies an import's repairs on its new server, at the cutover.

use branchline_import::{LOCKED_DATABASES, PREPARED_LOCKS};
use branchline_metadata::records::{ImportRecord, ImportRepair};
use branchline_types::{CatalogText, Error, Result};
use tokio_postgres::Client;

use crate::admin::{AdminSessions, convert_sql_error, query_json};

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

/// The indexes of unlogged tables whose concurrent build has not ended. The source's WAL has no file of theirs.
const UNBUILT_INDEXES: &str = "pg_class JOIN pg_index ON indexrelid = oid
    WHERE relkind = 'i' AND relpersistence = 'u' AND indislive AND NOT indisready";

/// Gives those indexes a file, without which `CREATE DATABASE` cannot copy their database. They stay invalid.
async fn create_missing_index_files(admin: &AdminSessions, database: &CatalogText) -> Result<()> {
    let Some(session) = admin.open_unfenced_session_in(database).await? else { return Ok(()) };
    if !query_json(&session, &format!("SELECT to_json(EXISTS (SELECT FROM {UNBUILT_INDEXES}))")).await? {
        return Ok(());
    }
    let statement = format!(
        "DO LANGUAGE branchline_repair $$ DECLARE name regclass; BEGIN
            FOR name IN SELECT oid FROM {UNBUILT_INDEXES} LOOP
                EXECUTE format('REINDEX INDEX %s', name);
                UPDATE pg_index SET indisvalid = false, indisready = false WHERE indexrelid = name;
                COMMIT;
            END LOOP;
        END $$"
    );
    run_block(&session, &statement).await
}

async fn run_block(session: &Client, block: &str) -> Result<()> {
    // A block that commits must be a request of its own.
    for statement in [CREATE_LANGUAGE, block, "DISCARD TEMP"] {
        session.batch_execute(statement).await.map_err(convert_sql_error)?;
    }
    Ok(())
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
            let result = run_block(&session, &statement).await;
            result.map_err(|error| error.add_context(format!("repairing {kind:?} in database {name}")))?;
        }
        // No query reads such an index, so a failure, as behind a prepared transaction's lock, does not stop the cutover.
        let may_have_unlogged_tables =
            import.unlogged_relation_count > 0 || import.repairs.contains(&(oid, ImportRepair::UnloggedIndexes));
        if may_have_unlogged_tables
            && !is_locked
            && let Err(error) = create_missing_index_files(admin, &name).await
        {
            tracing::warn!(%name, %error, "an invalid index of an unlogged table may need REINDEX");
        }
    }
    Ok(())
}
