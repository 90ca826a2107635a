//! Tells a disk that has stopped from a busy one. A write can wait long on either, but a busy disk completes others.

use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{OFlags, major, minor};
use tokio::time::{sleep, timeout};

use crate::NodeHealth;

const PROBE_FILE_NAME: &str = "disk-probe";
/// Durations are counted in polls, so that a pause of the node itself is no fault.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_POLLS_WITHOUT_COMPLETION: u32 = 4;
/// 30 s, the kernel's timeout of a disk request. It covers network file systems, whose completions are not counted.
const MAX_POLLS_PER_WRITE: u32 = 120;
/// `initdb` needs about this much.
const MIN_FREE_BYTES: u64 = 48 << 20;

#[repr(align(4096))]
struct AlignedBlock([u8; 4096]);

fn write_block(path: &Path) -> std::io::Result<()> {
    let flags = OFlags::DIRECT.bits() as i32;
    let file = File::options().write(true).create(true).truncate(false).custom_flags(flags).open(path)?;
    file.write_all_at(&Box::new(AlignedBlock([0; _])).0, 0)
}

/// The probe's block is allocated already, so its write succeeds on a full disk.
fn is_disk_writable(data_directory: &Path) -> bool {
    // `InvalidInput` only means that the file system lacks direct I/O.
    write_block(&data_directory.join(PROBE_FILE_NAME)).err().is_none_or(|error| error.kind() == ErrorKind::InvalidInput)
        && rustix::fs::statvfs(data_directory).is_ok_and(|disk| {
            // A count of zero means that there is no limit.
            (disk.f_blocks == 0 || disk.f_bavail * disk.f_frsize >= MIN_FREE_BYTES)
                && (disk.f_files == 0 || disk.f_favail > 0)
        })
}

/// Returns how many reads and writes `device` has completed, or all devices if `/proc/diskstats` does not list it.
fn count_completions(disk_statistics: &str, device: u64) -> u64 {
    let parse_row = |row: &str| {
        let columns: Vec<u64> = row.split_whitespace().map(|column| column.parse().unwrap_or(0)).collect();
        let [major_number, minor_number, _, read_count, _, _, _, write_count, ..] = columns[..] else { return None };
        Some(((major_number, minor_number), read_count + write_count))
    };
    let rows = disk_statistics.lines().filter_map(parse_row);
    let own_row = rows.clone().find(|(numbers, _)| *numbers == (major(device).into(), minor(device).into()));
    own_row.map_or_else(|| rows.map(|(_, count)| count).sum(), |(_, count)| count)
}

impl NodeHealth {
    pub fn is_disk_unresponsive(&self) -> bool {
        self.links.lock().is_disk_unresponsive
    }

    /// It never returns.
    pub async fn monitor_disk(self, data_directory: PathBuf) {
        let device = data_directory.metadata().map_or(0, |metadata| metadata.dev());
        loop {
            let path = data_directory.clone();
            let (start_sender, has_started) = tokio::sync::oneshot::channel();
            let mut write =
                tokio::task::spawn_blocking(move || start_sender.send(()).map(|()| is_disk_writable(&path)));
            has_started.await.ok();
            let mut poll_count = 0;
            // The device's completion count, and the poll that first read it.
            let mut last_change = None;
            let is_writable = loop {
                if let Ok(result) = timeout(POLL_INTERVAL, &mut write).await {
                    break !matches!(result, Ok(Ok(false)));
                }
                poll_count += 1;
                let count = count_completions(&std::fs::read_to_string("/proc/diskstats").unwrap_or_default(), device);
                // A count of zero means that the kernel has no statistics.
                last_change.take_if(|(last_count, _)| *last_count != count || count == 0);
                let (_, change_poll) = *last_change.get_or_insert((count, poll_count));
                self.links.lock().is_disk_unresponsive =
                    poll_count - change_poll >= MAX_POLLS_WITHOUT_COMPLETION || poll_count >= MAX_POLLS_PER_WRITE;
            };
            self.links.lock().is_disk_unwritable = !is_writable;
            self.links.lock().is_disk_unresponsive = false;
            sleep(POLL_INTERVAL).await;
        }
    }
}

#[test]
fn completions_are_those_of_the_device_or_else_of_all_devices() {
    let disk_statistics = "   7  0 loop0 10 1 1 1 20 1 1 1 0 1 1\n 254  0 vda 300 1 1 1 400 1 1 1 0 1 1\n";
    assert_eq!(count_completions(disk_statistics, rustix::fs::makedev(7, 0)), 30);
    assert_eq!(count_completions(disk_statistics, rustix::fs::makedev(0, 41)), 730);
}
