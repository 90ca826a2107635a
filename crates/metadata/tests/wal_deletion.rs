//! The production transactions of a repair and of WAL deletion, in both orders.

use std::num::NonZeroU32;

use branchline_metadata::pins::{advance_wal_deletion_limit, pin_wal_for_repair};
use branchline_metadata::records::*;
use branchline_metadata::{Metadata, Transaction};
use branchline_types::*;

const BRANCH: BranchId = BranchId::new(DatabaseId(1), 1);

fn build_manifest(durable_lsn: Lsn) -> ManifestRecord {
    ManifestRecord { branch: BRANCH, shard: ShardId(0), object: String::new(), durable_lsn }
}

#[tokio::test]
async fn a_repair_and_the_deletion_of_its_wal_never_both_succeed() -> Result<()> {
    let metadata = Metadata::create_in_memory();
    let shard = Shard {
        id: ShardId(0),
        range: HashRange::FULL,
        node: "pages".into(),
        generation: Generation(1),
        split_from: Vec::new(),
    };
    let map = ShardMapRecord { database: DatabaseId(1), stripe_size: StripeSize(NonZeroU32::MIN), shards: vec![shard] };
    let end = LogCursor { position: LogPosition { lsn: Lsn(100), ..Default::default() }, ..Default::default() };
    let root = ArchiveExtent { object_end: Lsn(100), object_nonce: 0, byte_range: 0..1 };
    metadata.put_record(&map).await?;
    metadata.put_record(&ArchiveRecord { branch: BRANCH, end, root, deleted_below: Lsn::ZERO }).await?;
    metadata.put_record(&build_manifest(Lsn(100))).await?;
    let repair = RepairRecord::new(BRANCH, ShardId(0));
    let build_pin = || pin_wal_for_repair(&metadata, Transaction::new(), &repair);

    let delayed_pin = build_pin().await?;
    assert_eq!(advance_wal_deletion_limit(&metadata, BRANCH, Lsn(20)).await?, Lsn(20));
    assert_eq!(metadata.commit_transaction(delayed_pin).await?, None);

    let archive = metadata.get_required::<ArchiveRecord>(&BRANCH).await?;
    assert!(metadata.commit_transaction(build_pin().await?).await?.is_some());
    assert_eq!(metadata.commit_transaction(Transaction::new().require_unchanged(&archive)).await?, None);
    assert_eq!(advance_wal_deletion_limit(&metadata, BRANCH, Lsn(90)).await?, Lsn(20));
    metadata.commit_transaction(Transaction::new().delete_record::<RepairRecord>(&(BRANCH, ShardId(0)))).await?;
    metadata.put_record(&build_manifest(Lsn(30))).await?;
    assert_eq!(advance_wal_deletion_limit(&metadata, BRANCH, Lsn(90)).await?, Lsn(30));

    metadata.put_record(&build_manifest(Lsn(100))).await?;
    metadata.put_record(&RepairRecord::new(BRANCH, ShardId(1))).await?;
    assert_eq!(advance_wal_deletion_limit(&metadata, BRANCH, Lsn(40)).await?, Lsn(40), "shard 1 is not in the map");
    metadata.put_record(&RepairRecord::new(BRANCH, ShardId(0))).await?;
    assert_eq!(advance_wal_deletion_limit(&metadata, BRANCH, Lsn(90)).await?, Lsn(40));

    let mut split_map = map.clone();
    split_map.split_shard(0, "pages".into());
    metadata.put_record(&split_map).await?;
    metadata.commit_transaction(Transaction::new().delete_record::<RepairRecord>(&(BRANCH, ShardId(1)))).await?;
    for (finished_count, expected_lsn) in [(0, Lsn(40)), (1, Lsn(40)), (2, Lsn(90))] {
        let finished_shards = split_map.shards[..finished_count].iter().map(|shard| shard.id).collect();
        metadata.put_record(&RepairRecord { finished_shards, ..RepairRecord::new(BRANCH, ShardId(0)) }).await?;
        assert_eq!(advance_wal_deletion_limit(&metadata, BRANCH, Lsn(90)).await?, expected_lsn);
    }
    Ok(())
}
