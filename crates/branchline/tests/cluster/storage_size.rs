//! The storage size of a database with many objects.

use branchline_metadata::records::DatabaseRecord;
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;

use crate::harness::TestCluster;

#[tokio::test]
async fn show_lists_a_bounded_number_of_objects_and_gc_measures_all() {
    const LAST_OBJECT_BYTES: u64 = 64 << 20;
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let get_size = async |command: &[&str]| {
        let database = cluster.run_json(command).await;
        (database["storage_bytes"].as_u64().unwrap() > LAST_OBJECT_BYTES, database["storage_measured_at"].is_string())
    };
    let show = ["database", "show", "shop"];
    assert_eq!(get_size(&show).await, (false, true));

    let prefix = cluster.open_metadata().list_records::<DatabaseRecord>(&()).await.unwrap()[0].id.get_object_prefix();
    let objects = cluster.open_object_store();
    let put_object = async |index: usize, length: u64| {
        objects.put(&format!("{prefix}/padding/{index:04}").into(), vec![0; length as usize].into()).await.map(drop)
    };
    futures::stream::iter(0..2000)
        .map(|index| put_object(index, 1))
        .buffer_unordered(32)
        .try_collect::<()>()
        .await
        .unwrap();
    put_object(2000, LAST_OBJECT_BYTES).await.unwrap();
    assert_eq!(get_size(&show).await, (false, false), "the listing must end before the last object");
    assert_eq!(get_size(&["gc", "shop"]).await, (true, true));
    assert_eq!(get_size(&show).await, (true, true));
}
