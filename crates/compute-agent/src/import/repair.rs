//! Repairs what a stock source keeps only in its files. The shim logs these pages on a Branchline server.

use std::collections::BTreeSet;

use branchline_metadata::records::{ImportRecord, ImportRepair};
use branchline_postgres_format::{Event, Record, ResourceManager, SequenceTuple};
use branchline_types::{CatalogText, Fork, Result};

use crate::admin::{AdminSessions, convert_sql_error, query_json};

/// Each item has a database's OID.
pub type Repairs = BTreeSet<(u32, ImportRepair)>;

/// Skips the values that the source may have issued without WAL. Each commit releases one sequence's lock.
const ADVANCE_SEQUENCES_SQL: &str = "DO $$ DECLARE definition record; state record; BEGIN
    FOR definition IN SELECT pg_sequence.* FROM pg_sequence JOIN pg_class ON oid = seqrelid WHERE relpersistence = 'p' LOOP
        EXECUTE format('SELECT last_value, log_cnt FROM %s', definition.seqrelid::regclass) INTO state;
        PERFORM setval(definition.seqrelid, greatest(definition.seqmin, least(definition.seqmax,
            state.last_value + state.log_cnt::numeric * definition.seqincrement))::int8) WHERE state.log_cnt > 0;
        COMMIT;
    END LOOP;
END $$";

fn build_reindex_statement(condition: &str) -> String {
    format!(
        "DO $$ DECLARE name regclass; BEGIN
            FOR name IN SELECT oid FROM pg_class JOIN pg_index ON indexrelid = oid
                WHERE relkind = 'i' AND indisvalid AND {condition}
            LOOP
                EXECUTE format('REINDEX INDEX %s', name);
                COMMIT;
            END LOOP;
        END $$"
    )
}

/// Adds to `repairs` what `record`, whose event is `event`, makes necessary.
pub fn collect_repairs(record: &Record, event: &Event, repairs: &mut Repairs) {
    match event {
        Event::CreateDatabase { directory, copy_from: None } => {
            repairs.extend([ImportRepair::Sequences, ImportRepair::BrinIndexes].map(|kind| (directory.database, kind)));
        }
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
        _ => {}
    }
}

/// Call it before any client can connect. It can be repeated.
pub async fn apply_repairs(admin: &AdminSessions, import: &ImportRecord) -> Result<()> {
    let query = "SELECT to_json(ARRAY(SELECT json_build_array(oid::int8, datname) FROM pg_database))";
    for (oid, name) in query_json::<Vec<(u32, CatalogText)>>(&admin.open_session().await?, query).await? {
        for (_, kind) in import.repairs.iter().filter(|(database, _)| *database == oid) {
            let Some(session) = admin.open_unfenced_session_in(&name).await? else { continue };
            let statement = match kind {
                ImportRepair::Sequences => ADVANCE_SEQUENCES_SQL.to_owned(),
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
