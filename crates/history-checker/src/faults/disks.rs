//! Full, failing and corrupt disks.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use branchline_local_cluster::Role;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use super::Injector;
use super::actions::{Action, Repair};
use super::nodes::{Node, run_program};
use crate::history::{Event, Interval};

/// An injection in strace's syntax.
pub(super) const FSYNC_ERROR: &str = "error=EIO";
/// Longer than the timeout of a move of `writes`, and shorter than half a lease.
pub(super) const FSYNC_DELAY: &str = "delay_enter=800ms";
/// The capacity of a disk that is not full. A tmpfs takes memory only for its files.
const DISK_BYTES: u64 = 16 << 30;
const FILE_BYTES_PER_CORRUPTION: u64 = 32 << 10;
/// Commits count as stopped after this time without one.
const STALL_DURATION: Duration = Duration::from_secs(1);
/// A slow workload may never use up the journals. This is well below the recovery timeout of the other clients.
const EXHAUSTION_TIMEOUT: Duration = Duration::from_secs(40);

/// A tmpfs on a node's data directory, which is unmounted when this is dropped.
pub(super) struct Mount(PathBuf);

impl Mount {
    /// Moves the files of a stopped node to a new tmpfs.
    pub async fn mount_disk(node: &Node) -> Result<Self> {
        let directory = &node.data_directory;
        let original_directory = directory.with_extension("original");
        fs::rename(directory, &original_directory)?;
        fs::create_dir(directory)?;
        let options = format!("size={DISK_BYTES}");
        run_program(
            "mount",
            &["--types=tmpfs".as_ref(), "-o".as_ref(), options.as_ref(), "tmpfs".as_ref(), &**directory],
        )
        .await?;
        let mount = Self(directory.clone());
        copy_directory(&original_directory, directory).await?;
        fs::remove_dir_all(original_directory)?;
        Ok(mount)
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        std::process::Command::new("umount").arg("--lazy").arg(&self.0).status().ok();
    }
}

impl Injector<'_> {
    /// Shrinks each node's tmpfs to the size of its files.
    pub(super) async fn fill_disks(&self, nodes: Vec<Node>) -> Result<Vec<Repair>> {
        self.nodes.get_network()?;
        for node in &nodes {
            self.clients.record_fault(format!("Fill the disk of {}", node.name));
            let shrink_disk = async {
                // The kernel refuses the size if the node has written more since it was measured.
                while resize_disk(node, measure_used_bytes(&node.data_directory)?).await.is_err() {}
                anyhow::Ok(())
            };
            let result = timeout(self.clients.recovery_timeout, shrink_disk).await;
            result.with_context(|| format!("shrinking the disk of {}", node.name))??;
        }
        Ok(nodes.into_iter().map(Repair::EnlargeDisk).collect())
    }

    /// Returns once the preallocated journal segments are used up. The object store pauses, so none is freed.
    pub(super) async fn exhaust_log_disks(&self) -> Result<Vec<Repair>> {
        let mut repairs = self.apply_action(Action::Pause, &self.nodes.list_nodes(Role::ObjectStore)).await?;
        repairs.extend(self.fill_disks(self.nodes.list_nodes(Role::LogServer)).await?);
        let clients = self.clients;
        let wait_for_stall = async {
            while !clients.stop.is_cancelled() && timeout(STALL_DURATION, clients.receive_new_commit()).await.is_ok() {}
        };
        timeout(EXHAUSTION_TIMEOUT, wait_for_stall).await.ok();
        Ok(repairs)
    }

    /// Applies `injection` to each `fsync` and `fdatasync` of the nodes, until the repair.
    pub(super) async fn disturb_fsyncs(&self, nodes: &[Node], injection: &str) -> Result<Vec<Repair>> {
        let mut repairs = Vec::new();
        for node in nodes {
            let pid = self.nodes.list_processes(node).await?[0].pid;
            repairs.push(Repair::StopTracer(attach_tracer(pid, injection).await?));
            self.clients.record_fault(format!("Inject {injection} into the fsyncs of {}", node.name));
        }
        Ok(repairs)
    }

    /// With one log server that can save a commit, none may be acknowledged.
    pub(super) async fn fail_quorum_fsyncs(&mut self) -> Result<()> {
        let healthy_server = self.choose_node(Role::LogServer)?;
        let mut log_servers = self.nodes.list_nodes(Role::LogServer);
        log_servers.retain(|node| node.name != healthy_server.name);
        let repairs = self.disturb_fsyncs(&log_servers, FSYNC_ERROR).await?;
        let start = self.clients.recorder.get_time();
        self.clients.sleep_randomly(&mut self.random, 500..5000).await;
        self.clients
            .recorder
            .record_event(Event::QuorumOutage(Interval { start, end: self.clients.recorder.get_time() }));
        self.apply_repairs(repairs).await
    }

    /// Then makes the cluster read the journal: for ingest, for a takeover, or for the server's restart.
    pub(super) async fn corrupt_journal(&mut self, log_server: &Node, host: Node) -> Result<Vec<Repair>> {
        self.corrupt_files(log_server).await?;
        let mut targets = [self.nodes.list_nodes(Role::PageServer), vec![host], vec![log_server.clone()]].to_vec();
        targets.retain(|_| self.random.random_bool(0.5));
        if targets.is_empty() {
            return Ok(Vec::new());
        }
        self.apply_action(Action::Kill, &targets.concat()).await
    }

    pub(super) async fn corrupt_page_caches(&mut self) -> Result<Vec<Repair>> {
        for node in self.nodes.list_nodes(Role::PageServer) {
            self.corrupt_files(&node).await?;
        }
        Ok(Vec::new())
    }

    async fn corrupt_files(&mut self, node: &Node) -> Result<()> {
        let pid = self.nodes.list_processes(node).await?[0].pid;
        let directory = node.data_directory.canonicalize()?;
        let mut random = StdRng::from_rng(&mut self.random);
        let byte_count = tokio::task::spawn_blocking(move || {
            corrupt_open_files(pid, |path| path.starts_with(&directory), &mut random)
        })
        .await??;
        self.clients.record_fault(format!("Corrupt {byte_count} bytes on {}", node.name));
        Ok(())
    }
}

pub(super) async fn enlarge_disk(node: &Node) -> Result<()> {
    resize_disk(node, DISK_BYTES).await
}

async fn resize_disk(node: &Node, byte_count: u64) -> Result<()> {
    // A size of zero would mean no limit.
    let options = format!("remount,size={}", byte_count.max(1));
    run_program("mount", &["-o".as_ref(), options.as_ref(), node.data_directory.as_path()]).await
}

fn measure_used_bytes(directory: &Path) -> Result<u64> {
    let statistics = rustix::fs::statvfs(directory)?;
    Ok((statistics.f_blocks - statistics.f_bfree) * statistics.f_frsize)
}

/// `destination` may exist.
pub(super) async fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    let flags = ["--archive", "--sparse=always", "--no-target-directory"].map(Path::new);
    run_program("cp", &[&flags[..], &[source, destination]].concat()).await
}

/// Returns once strace has attached to all threads of `pid`.
async fn attach_tracer(pid: i32, injection: &str) -> Result<Child> {
    let mut command = Command::new("strace");
    command.args(["--follow-forks", "--output=/dev/null", "--trace=fsync,fdatasync"]);
    command.arg(format!("--inject=fsync,fdatasync:{injection}"));
    command.arg(format!("--attach={pid}")).stderr(Stdio::piped()).kill_on_drop(true);
    let mut tracer = command.spawn().context("running strace")?;
    let mut messages = BufReader::new(tracer.stderr.take().expect("piped above")).lines();
    let message = messages.next_line().await?.unwrap_or_default();
    ensure!(message.contains(&format!("Process {pid} attached")), "strace did not attach to {pid}: {message}");
    tokio::spawn(async move { while let Ok(Some(_)) = messages.next_line().await {} });
    Ok(tracer)
}

/// Changes random bytes of the selected files that `pid` has open, and returns their number. A cache file has no name,
/// so only its descriptor reaches it. The process keeps running, and can close or shrink a file meanwhile.
pub(super) fn corrupt_open_files(pid: i32, is_selected: impl Fn(&Path) -> bool, random: &mut StdRng) -> Result<usize> {
    let mut byte_count = 0;
    for entry in fs::read_dir(format!("/proc/{pid}/fd"))? {
        let Some(file) = reopen_data_file(&entry?.path(), &is_selected) else { continue };
        byte_count += corrupt_file(&file, file.metadata()?.len() / FILE_BYTES_PER_CORRUPTION, random)?;
    }
    Ok(byte_count)
}

/// Changes the nonzero bytes among `sample_count` random ones, and returns their number.
pub(super) fn corrupt_file(file: &File, sample_count: u64, random: &mut StdRng) -> Result<usize> {
    let length = file.metadata()?.len();
    let mut byte_count = 0;
    for _ in 0..sample_count.min(length) {
        let offset = random.random_range(0..length);
        let mut byte = [0];
        // Zeros are mostly unused space, where a write would only allocate blocks.
        if file.read_exact_at(&mut byte, offset).is_ok() && byte != [0] {
            file.write_all_at(&[byte[0] ^ random.random_range(1..=u8::MAX)], offset)?;
            byte_count += 1;
        }
    }
    Ok(byte_count)
}

fn reopen_data_file(descriptor_path: &Path, is_selected: impl Fn(&Path) -> bool) -> Option<File> {
    let is_data_file = |path: &Path| fs::read_link(path).is_ok_and(|target| is_selected(&target));
    if !is_data_file(descriptor_path) {
        return None;
    }
    let file = File::options().read(true).write(true).open(descriptor_path).ok()?;
    // The process can have reused the descriptor since the first test.
    is_data_file(Path::new(&format!("/proc/self/fd/{}", file.as_raw_fd()))).then_some(file)
}
