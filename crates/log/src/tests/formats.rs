//! Data that an earlier release stored must stay readable. Never regenerate a fixture; add one for each new format.

use std::fs;
use std::path::{Path, PathBuf};

use branchline_metadata::records::{ArchiveRecord, LogRecord};
use branchline_types::Timestamp;
use object_store::ObjectStoreExt;

use super::cluster::Cluster;
use super::workload::{START, append_filler, create_encoder};

fn list_files(directory: &Path) -> impl Iterator<Item = (String, PathBuf)> {
    fs::read_dir(directory)
        .unwrap()
        .map(Result::unwrap)
        .map(|entry| (entry.file_name().into_string().unwrap(), entry.path()))
}

/// The fixture has six epochs of one transaction each. Five are archived, and the last is open and in the journal.
#[tokio::test(flavor = "multi_thread")]
async fn a_log_of_format_1_can_be_recovered_searched_and_read() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures/format-1");
    let log: LogRecord = serde_json::from_slice(&fs::read(fixture.join("log.json")).unwrap()).unwrap();
    let archive: ArchiveRecord = serde_json::from_slice(&fs::read(fixture.join("archive.json")).unwrap()).unwrap();
    let mut cluster = Cluster::start(3).await;
    let branch = log.branch;
    for (name, path) in list_files(&fixture.join("wal")) {
        let key = format!("{}/wal/{name}", branch.get_object_prefix());
        cluster.context.objects.put(&key.into(), fs::read(path).unwrap().into()).await.unwrap();
    }
    cluster.context.metadata.put_record(&log).await.unwrap();
    cluster.context.metadata.put_record(&archive).await.unwrap();
    for index in 0..3 {
        cluster.stop_server(index).await;
        for (name, path) in list_files(&fixture.join("journal")) {
            fs::copy(path, cluster.get_directory(index).join("journal").join(name)).unwrap();
        }
        cluster.start_server(index).await;
    }

    let mut encoder = create_encoder(START);
    let encode_transaction = |xid: u32| {
        append_filler(&mut encoder, 100);
        (xid, encoder.append_completion(xid, true, Timestamp(xid.into())))
    };
    let commits: Vec<_> = (100..106).map(encode_transaction).collect();
    assert_eq!(cluster.client.fence_branch(branch).await.unwrap(), commits[5].1);
    cluster.verify_wal(branch, &encoder.take_bytes()).await;
    for &(xid, end) in &commits[..5] {
        assert_eq!(cluster.client.resolve_time(branch, end.commit_time).await.unwrap(), Some(end));
        assert_eq!(cluster.client.find_commits(branch, xid).await.unwrap()[0].end, end);
    }
}
