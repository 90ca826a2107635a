//! The archive of `archive_command` and `archive_library`, checked by recovery on stock PostgreSQL.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use branchline_runtime::{StockServer, install_postgres, run_command};
use tempfile::TempDir;

use crate::cold_branch::run_client_program;
use crate::durable_slots::{PROMPT_TRIM_ARGUMENTS, expire_current_wal};
use crate::harness::{TestCluster, wait_until};
use crate::server_events::ServerEvent;
use crate::storage_recovery::{block_backups, restore_blocked_backup};

const SUMMARY: &str = "SELECT label, count(*) FROM items GROUP BY 1 ORDER BY 1";

struct Archive {
    directory: TempDir,
    base_backup: TempDir,
}

impl Archive {
    fn create() -> Self {
        let archive = Self { directory: TempDir::new().unwrap(), base_backup: TempDir::new().unwrap() };
        fs::set_permissions(&archive.directory, fs::Permissions::from_mode(0o777)).unwrap();
        archive
    }

    fn get_path(&self) -> &str {
        self.directory.path().to_str().unwrap()
    }

    fn has_file(&self, name: &str) -> bool {
        self.directory.path().join(name).exists()
    }

    async fn create_database(&self, cluster: &TestCluster, settings: &[&str]) {
        cluster.create_database("shop", &[&["--set=archive_mode=on"], settings].concat()).await;
        self.take_base_backup(cluster).await;
    }

    async fn take_base_backup(&self, cluster: &TestCluster) {
        cluster.run_sql("shop", "CREATE TABLE items (label text, padding text)").await;
        let uri = cluster.get_uri("shop").await;
        let target = self.base_backup.path().to_str().unwrap();
        let options = ["--checkpoint=fast", "--no-sync", "--wal-method=none", "-D", target, "-d", &uri];
        run_client_program("pg_basebackup", &options).await;
    }

    /// Asserts that recovery with default settings gives the current contents of `branch`.
    async fn check_recovery(&self, cluster: &TestCluster, branch: &str) {
        let switch_segment = "INSERT INTO items VALUES ('marker'); SELECT pg_walfile_name(pg_switch_wal() - 1)";
        let last_name = cluster.run_sql(branch, switch_segment).await;
        let is_archived = format!("SELECT '{last_name}.done' IN (SELECT name FROM pg_ls_archive_statusdir())");
        wait_until("the last segment is archived", async || cluster.run_sql(branch, &is_archived).await == "t").await;
        let stock = StockServer::create(install_postgres().unwrap()).unwrap();
        let mut copy = Command::new("cp");
        run_command(copy.arg("-RT").arg(self.base_backup.path()).arg(stock.get_data_directory())).unwrap();
        run_command(Command::new("chmod").args(["-R", "a+r", self.get_path()])).unwrap();
        fs::write(stock.get_data_directory().join("recovery.signal"), "").unwrap();
        let restore_command = format!("cp {}/%f %p", self.get_path());
        stock.start_server(&[("restore_command", &restore_command), ("archive_mode", "off")]).unwrap();
        wait_until("recovery has ended", async || stock.run_sql("SELECT pg_is_in_recovery()").unwrap() == "f").await;
        let expected = cluster.run_sql(branch, SUMMARY).await;
        assert_eq!(stock.run_sql(SUMMARY).unwrap(), expected, "{}", stock.read_log().unwrap());
    }
}

/// Writes about two segments.
async fn insert_rows(cluster: &TestCluster, branch: &str, label: &str) {
    let statement = format!("INSERT INTO items SELECT '{label}', repeat('x', 1000) FROM generate_series(1, 2000)");
    cluster.run_sql(branch, &statement).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn archive_is_complete_after_every_kind_of_restart() {
    let cluster = TestCluster::start().await;
    let archive = Archive::create();
    // The command accepts a file that the archive has only if it is identical. Two marker files make it fail, and make it
    // hang after the copy.
    let command = format!(
        "--set=archive_command=d={}; test ! -f $d/fail || exit 1; test -f $d/%f && exec cmp %p $d/%f; \
         cp %p $d/$$ && mv $d/$$ $d/%f && while test -f $d/hang; do touch $d/hanging; sleep 0.1; done",
        archive.get_path()
    );
    archive.create_database(&cluster, &[&command]).await;
    let [fail_path, hang_path] = ["fail", "hang"].map(|name| archive.directory.path().join(name));
    fs::write(&hang_path, "").unwrap();
    insert_rows(&cluster, "shop", "unconfirmed").await;
    wait_until("the command has copied a file", async || archive.has_file("hanging")).await;
    fs::write(&fail_path, "").unwrap();
    ServerEvent::LostHost.replace_server(&cluster, "shop").await;
    fs::remove_file(hang_path).unwrap();
    for event in ServerEvent::ALL.into_iter().chain([ServerEvent::Swap]) {
        insert_rows(&cluster, "shop", &format!("{event:?}")).await;
        event.replace_server(&cluster, "shop").await;
    }
    fs::remove_file(fail_path).unwrap();
    ServerEvent::Swap.replace_server(&cluster, "shop").await;
    archive.check_recovery(&cluster, "shop").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_copy_blocks_the_archive_only_after_a_crash() {
    let cluster = TestCluster::start().await;
    let archive = Archive::create();
    // Like the manual's example, the command refuses a file that the archive has. A marker file stops it in the copy.
    let command = format!(
        "--set=archive_command=d={}; test ! -f $d/%f && head -c 10 %p > $d/%f && \
         while test -f $d/hang; do echo %f > $d/$$; mv $d/$$ $d/hanging; sleep 0.1; done && cp %p $d/%f",
        archive.get_path()
    );
    archive.create_database(&cluster, &[&command]).await;
    let [hang_path, hanging_path] = ["hang", "hanging"].map(|name| archive.directory.path().join(name));
    for event in [ServerEvent::Swap, ServerEvent::LostHost] {
        fs::write(&hang_path, "").unwrap();
        insert_rows(&cluster, "shop", "interrupted").await;
        wait_until("the command has begun a copy", async || hanging_path.exists()).await;
        let name = fs::read_to_string(&hanging_path).unwrap().trim().to_owned();
        event.replace_server(&cluster, "shop").await;
        insert_rows(&cluster, "shop", "later").await;
        if matches!(event, ServerEvent::Swap) {
            cluster.run_sql("shop", "SELECT pg_stat_reset_shared('archiver')").await;
            // It exceeds a replaced server's minimum lifetime, and the time after which an unrenewed claim expires.
            tokio::time::sleep(std::time::Duration::from_secs(10)).await;
            assert_eq!(
                cluster.run_sql("shop", "SELECT failed_count + archived_count FROM pg_stat_archiver").await,
                "0"
            );
            fs::remove_file(&hang_path).unwrap();
        } else {
            cluster.run_sql("shop", "SELECT pg_stat_reset_shared('archiver')").await;
            let is_blocked = format!(
                "SELECT failed_count > 9 AND last_failed_wal = '{name}' AND archived_count = 0 FROM pg_stat_archiver"
            );
            wait_until("the partial copy blocks later files", async || {
                cluster.run_sql("shop", &is_blocked).await == "t"
            })
            .await;
            fs::remove_file(&hang_path).unwrap();
            fs::remove_file(archive.directory.path().join(name)).unwrap();
        }
        archive.check_recovery(&cluster, "shop").await;
        fs::remove_file(&hanging_path).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn clean_stop_finishes_the_copy_of_a_command_that_refuses_existing_files() {
    let cluster = TestCluster::start().await;
    let archive = Archive::create();
    // After a marker file appears, one copy stays partial until 1 s after the start of the shutdown.
    let command = format!(
        "--set=archive_command=d={}; test ! -f $d/%f && head -c 10 %p > $d/%f && \
         if mv $d/hang $d/hanging; then until grep -q stopping postmaster.pid; do sleep 0.1; done; sleep 1; fi && \
         cp %p $d/%f",
        archive.get_path()
    );
    archive.create_database(&cluster, &[&command]).await;
    fs::write(archive.directory.path().join("hang"), "").unwrap();
    insert_rows(&cluster, "shop", "interrupted").await;
    wait_until("the command has begun a copy", async || archive.has_file("hanging")).await;
    ServerEvent::CleanStop.replace_server(&cluster, "shop").await;
    archive.check_recovery(&cluster, "shop").await;
    assert_eq!(cluster.run_sql("shop", "SELECT failed_count FROM pg_stat_archiver").await, "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn archive_follows_the_writes_endpoint() {
    let cluster = TestCluster::start().await;
    let archive = Archive::create();
    // This library stops at a file that the archive has with other contents.
    let directory_setting = format!("--set=basic_archive.archive_directory={}", archive.get_path());
    archive.create_database(&cluster, &["--set=archive_library=basic_archive", &directory_setting]).await;
    insert_rows(&cluster, "shop/main", "common").await;
    let lsn = cluster.run_sql("shop/main", "SELECT pg_current_wal_lsn()").await;
    cluster.run_json(&["branch", "create", "shop/test"]).await;
    for branch in ["shop/test", "shop/main"] {
        insert_rows(&cluster, branch, branch).await;
        ServerEvent::Swap.replace_server(&cluster, branch).await;
        insert_rows(&cluster, branch, branch).await;
    }
    let test_name = cluster.run_sql("shop/test", "SELECT pg_walfile_name(pg_switch_wal() - 1)").await;
    // A branch that does not archive must not wait for the archive either.
    cluster.run_sql("shop/test", "SELECT pg_backup_start('test', true); SELECT pg_backup_stop(true)").await;
    archive.check_recovery(&cluster, "shop/main").await;
    assert!(!archive.has_file(&test_name));

    cluster.run_json(&["restore", "shop/main", "--at-lsn", &lsn, "--name=restored", "--route=writes"]).await;
    insert_rows(&cluster, "shop/restored", "restored").await;
    archive.check_recovery(&cluster, "shop/restored").await;

    // `main` has an older timeline, and `nested` has an ancestor that never archived.
    cluster.run_json(&["branch", "create", "shop/nested", "--from=test"]).await;
    for name in ["main", "nested"] {
        let branch = format!("shop/{name}");
        cluster.run_json(&["endpoint", "set", "shop", "writes", "--branch", name]).await;
        insert_rows(&cluster, &branch, "moved").await;
        archive.check_recovery(&cluster, &branch).await;
    }
    ServerEvent::Swap.replace_server(&cluster, "shop/nested").await;
    archive.check_recovery(&cluster, "shop/nested").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unarchived_wal_outlives_retention_after_a_swap_enabled_archiving() {
    let cluster = TestCluster::start_with_arguments(&PROMPT_TRIM_ARGUMENTS).await;
    let archive = Archive::create();
    let command = format!("--set=archive_command=test ! -f {0}/fail && cp %p {0}/%f", archive.get_path());
    cluster.create_database("shop", &["--retention=1s", &command]).await;
    cluster.run_sql("shop", "ALTER SYSTEM SET archive_mode = always").await;
    ServerEvent::Swap.replace_server(&cluster, "shop").await;
    archive.take_base_backup(&cluster).await;
    let fail_path = archive.directory.path().join("fail");
    fs::write(&fail_path, "").unwrap();
    insert_rows(&cluster, "shop", "expired").await;
    expire_current_wal(&cluster).await;
    ServerEvent::LostHost.replace_server(&cluster, "shop").await;
    fs::remove_file(fail_path).unwrap();
    archive.check_recovery(&cluster, "shop").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn archive_is_complete_after_a_restore_of_an_old_metadata_backup() {
    let cluster = TestCluster::start().await;
    let archive = Archive::create();
    // The command refuses a file that the archive has, except an identical segment, and records a segment that differs.
    let command = format!(
        "--set=archive_command=d={}; test ! -f $d/fail || exit 1; test ! -f $d/%f && exec cp %p $d/%f; \
         case %f in *.history) ;; *) cmp %p $d/%f && exit 0; touch $d/conflict;; esac; exit 1",
        archive.get_path()
    );
    archive.create_database(&cluster, &[&command]).await;
    block_backups(&cluster).await;
    ServerEvent::Swap.replace_server(&cluster, "shop").await;
    archive.check_recovery(&cluster, "shop").await;
    let fail_path = archive.directory.path().join("fail");
    fs::write(&fail_path, "").unwrap();
    insert_rows(&cluster, "shop", "unarchived").await;
    restore_blocked_backup(&cluster).await;
    fs::remove_file(fail_path).unwrap();
    archive.check_recovery(&cluster, "shop").await;
    assert!(!archive.has_file("conflict"));
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_segments_block_the_archive_after_a_metadata_restore_until_they_are_removed() {
    let cluster = TestCluster::start().await;
    let archive = Archive::create();
    let command = format!("--set=archive_command=test ! -f {0}/%f && cp %p {0}/%f", archive.get_path());
    archive.create_database(&cluster, &[&command]).await;
    archive.check_recovery(&cluster, "shop").await;
    block_backups(&cluster).await;
    archive.check_recovery(&cluster, "shop").await;
    restore_blocked_backup(&cluster).await;
    let switch_segment = "INSERT INTO items VALUES ('later'); SELECT pg_walfile_name(pg_switch_wal() - 1)";
    let later_name = cluster.run_sql("shop", switch_segment).await;
    let find_refused_segment = async || {
        let query = "SELECT coalesce(last_failed_wal, '') FROM pg_stat_archiver";
        Some(cluster.run_sql("shop", query).await).filter(|name| !name.is_empty() && !name.contains('.'))
    };
    wait_until("a segment is refused", async || find_refused_segment().await.is_some()).await;
    assert!(!archive.has_file(&later_name));

    let mut removed_segments = HashMap::new();
    wait_until("the later segment is archived", async || {
        if let Some(name) = find_refused_segment().await.filter(|name| !removed_segments.contains_key(name)) {
            let path = archive.directory.path().join(&name);
            removed_segments.insert(name, fs::read(&path).unwrap());
            fs::remove_file(path).unwrap();
        }
        archive.has_file(&later_name)
    })
    .await;
    archive.check_recovery(&cluster, "shop").await;
    for (name, contents) in removed_segments {
        assert!(fs::read(archive.directory.path().join(&name)).unwrap() == contents, "segment {name} has changed");
    }
}
