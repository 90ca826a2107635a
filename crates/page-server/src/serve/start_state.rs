//! Assembling a shard's part of the start state from its documents.

use branchline_page_protocol::{ClusterState, ShardStartState, ShardTarget, SmallFile};
use branchline_page_store::Branch;
use branchline_postgres_format::{
    CONTROL_FILE_PATH, DEFAULT_TABLESPACE, DatabaseDirectory, GLOBAL_TABLESPACE, Slru, Xid,
};
use branchline_types::{Lsn, Result, ShardFilter};

use crate::attachment::Attachments;
use crate::blocking::run_computation;
use crate::state::database_commands::DatabaseCommands;
use crate::state::document::{Document, VersionedDocument};
use crate::state::files::{Files, FilesChange};
use crate::state::relations::Relations;
use crate::state::slru_patch::get_entries_per_page;
use crate::state::subtransactions::{SubtransactionChange, Subtransactions};
use crate::state::transactions::{ORIGINS_PATH, Transactions, encode_origins};

pub async fn read_start_state(attachments: &Attachments, target: ShardTarget) -> Result<ShardStartState> {
    let shard =
        attachments.find_readable_shard(target.branch, target.lsn, |shard| shard.filter.range == target.range).await?;
    shard
        .run_while_attached(async {
            let branch = shard.open_branch(target.branch).await?;
            branch.check_read_lsn(target.lsn)?;
            shard.wait_for_lsn(&branch, target.lsn).await?;
            load_start_state(&branch.store, &shard.filter, target.lsn).await
        })
        .await
        .inspect_err(|error| shard.inspect_error(target.branch, error))
}

async fn load_start_state(branch: &Branch, filter: &ShardFilter, lsn: Lsn) -> Result<ShardStartState> {
    let load_cluster = async {
        if !filter.is_first_shard() {
            return Ok(None);
        }
        let (transactions, subtransactions, files) = tokio::try_join!(
            VersionedDocument::<Transactions>::load_document(branch, lsn),
            VersionedDocument::<Subtransactions>::load_document(branch, lsn),
            VersionedDocument::<Files>::load_document(branch, lsn)
        )?;
        run_computation(transactions.get_stored_bytes() + files.get_stored_bytes(), move || {
            let subtransactions = add_prepared_subtransactions(&transactions, subtransactions.into_document());
            Ok(Some((build_cluster_state(&transactions, files.into_document())?, subtransactions.0)))
        })
    };
    let (relations, commands, cluster) = tokio::try_join!(
        VersionedDocument::<Relations>::load_document(branch, lsn),
        VersionedDocument::<DatabaseCommands>::load_document(branch, lsn),
        load_cluster
    )?;
    let restored_pages = crate::ingest::list_restored_pages(branch, filter, lsn, &relations).await?;
    let (cluster, subtransactions) = cluster.unzip();
    run_computation(relations.get_stored_bytes(), move || {
        Ok(ShardStartState {
            directories: relations.list_forks(),
            cluster,
            has_interrupted_drop: !relations.invalidations.is_empty(),
            restored_pages,
            move_targets: commands.list_move_targets(),
            subtransactions: subtransactions.unwrap_or_default(),
        }
        .limit_xid_ranges())
    })
}

/// The assignment records of an imported prepared transaction precede the branch's log.
fn add_prepared_subtransactions(transactions: &Transactions, mut subtransactions: Subtransactions) -> Subtransactions {
    for (&top_level_xid, xids) in &transactions.prepared {
        let xids = xids.iter().map(|&xid| transactions.widen_xid(xid));
        subtransactions
            .apply_change(SubtransactionChange::build_assignment(transactions.widen_xid(top_level_xid), xids));
    }
    subtransactions
}

fn build_cluster_state(transactions: &Transactions, mut files: Files) -> Result<ClusterState> {
    let counters = transactions.counters;
    let mut control = files.parse_control_file()?;
    control.checkpoint = counters;
    control.checkpoint.oldest_active_xid = transactions.running.get_oldest().unwrap_or(counters.next_xid) as Xid;
    files.contents.remove(CONTROL_FILE_PATH);

    // A start reads the pages of the next entries, which the WAL may not have created yet.
    for (slru, next_entry) in [
        (Slru::Xact, counters.next_xid as Xid),
        (Slru::MultixactOffsets, counters.next_multixact),
        (Slru::MultixactMembers, counters.next_multixact_offset),
    ] {
        files.apply_change(FilesChange::AddSlruPage(slru, next_entry / get_entries_per_page(slru)));
    }
    if !transactions.origins.is_empty() {
        files.contents.insert(ORIGINS_PATH.to_owned(), encode_origins(&transactions.origins));
    }
    // `pg_basebackup` requires the file. It names no parent, because a server's local WAL, including the records that
    // a start fabricates before the start LSN, is all on the current timeline.
    if counters.timeline > 1 {
        files.contents.insert(format!("pg_wal/{:08X}.history", counters.timeline), b"# no earlier timeline\n".to_vec());
    }
    let tablespaces = files.tablespaces.iter().filter(|&&oid| oid != DEFAULT_TABLESPACE && oid != GLOBAL_TABLESPACE);
    let format_parent =
        |&tablespace| Some(DatabaseDirectory { tablespace, database: 1 }.to_string().rsplit_once('/')?.0.to_owned());
    Ok(ClusterState {
        control,
        running_xids: transactions.running.iterate_ranges().collect(),
        standby_locks: transactions.iterate_locks().collect(),
        origin_count: transactions.origins.len(),
        slru_segments: files.iterate_slru_segments().collect(),
        tablespace_directories: tablespaces.filter_map(format_parent).collect(),
        files: files.contents.into_iter().map(|(path, contents)| SmallFile { path, contents }).collect(),
    })
}
