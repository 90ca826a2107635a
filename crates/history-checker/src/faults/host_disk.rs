//! Corruption of those files of a compute host that have checksums.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::Result;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::task::spawn_blocking;

use super::Injector;
use super::actions::Repair;
use super::disks::{corrupt_file, corrupt_open_files};
use super::nodes::Node;
use crate::clients::direct::Server;
use crate::history::{Event, Interval, WalCorruption};

/// The directory, relative to a PostgreSQL server's data directory, and the start of the names of the files to corrupt.
const PAGE_FILES: [(&str, &str); 5] =
    [("../shim", "cache."), ("../shim/spill", ""), ("pg_multixact", ""), ("pg_subtrans", ""), ("pg_xact", "")];
/// These files are mostly zeros.
const SAMPLES_PER_PAGE_FILE: u64 = 4096;
const WAL_DIRECTORIES: [&str; 3] = ["pg_wal", "pg_replslot", "pg_logical"];
/// A slot's file has 200 bytes, some of which must stay plausible.
const SAMPLES_PER_WAL_FILE: u64 = 64;

impl Injector<'_> {
    /// Also corrupts the page cache of `server` if that is in memory.
    pub(super) async fn corrupt_host_disk(&mut self, host: &Node, server: &Server) -> Result<Vec<Repair>> {
        let processes = self.nodes.list_processes(host).await?;
        let data_directories: BTreeSet<_> =
            processes.iter().filter_map(|process| find_data_directory(host, process.pid)).collect();
        let server_pid = processes.iter().map(|process| process.pid).find(|pid| *pid == server.pid);
        let mut random = StdRng::from_rng(&mut self.random);
        let corrupt_servers = move || {
            let is_page_cache = |path: &Path| path.to_string_lossy().starts_with("/memfd:branchline-page-cache");
            let mut byte_count =
                server_pid.and_then(|pid| corrupt_open_files(pid, is_page_cache, &mut random).ok()).unwrap_or(0);
            for data_directory in data_directories {
                for (directory, name_prefix) in PAGE_FILES {
                    let directory = data_directory.join(directory);
                    byte_count += corrupt_directory(&directory, name_prefix, SAMPLES_PER_PAGE_FILE, &mut random);
                }
            }
            byte_count
        };
        self.clients.record_fault(format!("Corrupt {} bytes on {}", spawn_blocking(corrupt_servers).await?, host.name));
        Ok(Vec::new())
    }

    /// As on stock PostgreSQL, decoding can fail on `server` afterwards. The next server must have intact files.
    pub(super) async fn corrupt_host_wal(&mut self, server: &Server) -> Result<()> {
        let clients = self.clients;
        let name = WAL_DIRECTORIES.choose(&mut self.random).expect("not empty");
        let mut random = StdRng::from_rng(&mut self.random);
        let Some(data_directory) = find_data_directory(&self.find_node(&server.node)?, server.pid) else {
            return Ok(());
        };
        let start = clients.recorder.get_time();
        let corrupt_files =
            move || corrupt_directory(&data_directory.join(name), "", SAMPLES_PER_WAL_FILE, &mut random);
        self.clients.record_fault(format!(
            "Corrupt {} bytes of {name} on {}",
            spawn_blocking(corrupt_files).await?,
            server.node
        ));
        clients.sleep_randomly(&mut self.random, 0..3000).await;
        if self.random.random_bool(0.5) || clients.swap_server(&[]).await.is_err() {
            self.kill_postmaster(server.pid);
        }
        clients.wait_for_new_commit("after the replacement of a server with corrupt WAL").await;
        let interval = Interval { start, end: clients.recorder.get_time() };
        let corruption = WalCorruption { server_pid: server.pid, directory: (*name).to_owned(), interval };
        clients.recorder.record_event(Event::CorruptWal(corruption));
        Ok(())
    }
}

/// Returns `None` unless `pid` is a PostgreSQL process of `host`.
fn find_data_directory(host: &Node, pid: i32) -> Option<PathBuf> {
    let directory = fs::read_link(format!("/proc/{pid}/cwd")).ok()?;
    let is_on_host = directory.starts_with(host.data_directory.canonicalize().ok()?);
    (is_on_host && directory.join("PG_VERSION").exists()).then_some(directory)
}

/// Returns the number of changed bytes. The server can delete any file, or exit, meanwhile.
fn corrupt_directory(directory: &Path, name_prefix: &str, samples_per_file: u64, random: &mut StdRng) -> usize {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let entries = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(name_prefix));
    let corrupt_entry = |entry: fs::DirEntry| match File::options().read(true).write(true).open(entry.path()) {
        Ok(file) => corrupt_file(&file, samples_per_file, random).unwrap_or(0),
        Err(_) => corrupt_directory(&entry.path(), "", samples_per_file, random),
    };
    entries.map(corrupt_entry).sum()
}
