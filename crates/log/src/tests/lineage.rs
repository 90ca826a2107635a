//! No read for a template's descendant reaches WAL from before the masking.

use std::pin::pin;

use branchline_metadata::Transaction;
use branchline_metadata::records::{BranchRecord, MaskedOrigin, Masking};
use branchline_types::{ErrorKind, ForkPoint, Lsn, Timestamp};
use futures::TryStreamExt;

use super::cluster::Cluster;
use super::workload::{START, append_filler};

#[tokio::test(flavor = "multi_thread")]
async fn reads_below_the_masking_lsn_are_refused() {
    let cluster = Cluster::start(3).await;
    let (source, parent, branch) =
        (cluster.create_branch().await, cluster.create_branch().await, cluster.create_branch().await);
    let mut writer = cluster.open_writer(parent).await;
    let [masking_position, fork_position] = [(); 2].map(|()| append_filler(&mut writer.encoder, 100));
    writer.commit_encoded().await;
    let origin = MaskedOrigin { template: "masked".into(), position: masking_position, catalog_file_numbers: 0..0 };
    let record = BranchRecord {
        id: branch,
        name: "test".into(),
        parent: Some(parent),
        parent_time: None,
        ancestry: vec![
            ForkPoint { branch: parent, position: fork_position },
            ForkPoint { branch: source, position: START },
        ],
        created_at: Timestamp(0),
        expires_at: None,
        is_protected: false,
        token_logins: None,
        original_id: None,
        cache_bytes: None,
        allows_outbound: false,
        scheduled_jobs: Default::default(),
        password_suffix: None,
        owner: None,
        postgres_directory: None,
        deleted_at: None,
        masking: Some(Masking::Descendant(origin)),
    };
    cluster.client.get_metadata().commit_transaction(Transaction::new().put_record(&record)).await.unwrap();

    let lineage = cluster.client.open_lineage(branch).await.unwrap();
    let (min_lsn, fork_lsn) = (masking_position.lsn, fork_position.lsn);
    assert_eq!(lineage.get_logs(), [(parent, min_lsn..fork_lsn), (branch, fork_lsn..Lsn::MAX)]);
    for (log, lsn) in [(parent, START.lsn), (parent, Lsn(min_lsn.0 - 1)), (branch, START.lsn), (source, min_lsn)] {
        let errors = [
            lineage.resolve_lsn(log, lsn).await.err(),
            lineage.subscribe_wal(log, lsn).err(),
            lineage.stream_wal(log, lsn..fork_lsn).err(),
        ];
        assert_eq!(errors.map(|error| error.map(|error| error.kind)), [Some(ErrorKind::Refused); 3], "lsn={lsn}");
    }
    assert_eq!(lineage.resolve_lsn(parent, min_lsn).await.unwrap().lsn, min_lsn);
    let batch = pin!(lineage.stream_wal(parent, min_lsn..fork_lsn).unwrap()).try_next().await.unwrap().unwrap();
    assert_eq!((batch.start_lsn, batch.get_end_lsn()), (min_lsn, fork_lsn));
}
