//! Real files whose overwrites are undone by a power loss, unless they were synced.

use std::collections::BTreeMap;
use std::fs::{File, OpenOptions};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

use libc::{c_int, c_void};
use parking_lot::Mutex;

use super::scheduler::{self, ProcessId};

const SYNC_DURATION: Duration = Duration::from_millis(2);

struct UnsyncedFile {
    file: File,
    /// The offset and the previous bytes of each write, by its sequence number.
    overwrites: BTreeMap<u64, (u64, Vec<u8>)>,
    write_count: u64,
}

/// By writer and inode.
static FILES: Mutex<BTreeMap<(ProcessId, u64), UnsyncedFile>> = Mutex::new(BTreeMap::new());

fn use_file<T>(descriptor: c_int, operation: impl FnOnce(&mut UnsyncedFile) -> T) -> Option<T> {
    let path = format!("/proc/self/fd/{descriptor}");
    let inode = std::fs::metadata(&path).ok().filter(|metadata| metadata.is_file())?.ino();
    let open_file = || {
        let file = OpenOptions::new().read(true).write(true).open(&path).expect("the file is open");
        UnsyncedFile { file, overwrites: BTreeMap::new(), write_count: 0 }
    };
    Some(operation(FILES.lock().entry((scheduler::get_process(), inode)).or_insert_with(open_file)))
}

fn record_overwrite(descriptor: c_int, offset: u64, length: usize) {
    use_file(descriptor, |unsynced| {
        let mut bytes = vec![0; length];
        let length = unsynced.file.read_at(&mut bytes, offset).expect("the file is readable");
        bytes.truncate(length);
        unsynced.overwrites.insert(unsynced.write_count, (offset, bytes));
        unsynced.write_count += 1;
    });
}

/// Covers only the writes that precede the call.
fn sync_file(descriptor: c_int) -> c_int {
    let write_count = use_file(descriptor, |unsynced| unsynced.write_count).unwrap_or(0);
    scheduler::suspend_thread(SYNC_DURATION);
    use_file(descriptor, |unsynced| unsynced.overwrites.retain(|&number, _| number >= write_count));
    0
}

pub fn discard_unsynced_writes(process: ProcessId) {
    let files: Vec<_> = FILES.lock().extract_if(.., |(writer, _), _| *writer == process).collect();
    for (_, UnsyncedFile { mut file, overwrites, .. }) in files {
        for (offset, bytes) in overwrites.into_values().rev() {
            // Unlike a positioned write, these calls are not recorded.
            std::io::Seek::seek(&mut file, std::io::SeekFrom::Start(offset)).expect("the file is seekable");
            std::io::Write::write_all(&mut file, &bytes).expect("the file is writable");
        }
    }
}

replace_functions! {
    fn pwrite64(descriptor: c_int, bytes: *const c_void, length: usize, offset: i64) -> isize = |write| {
        record_overwrite(descriptor, offset as u64, length);
        let written_length = write(descriptor, bytes, length, offset);
        if libc::fcntl(descriptor, libc::F_GETFL) & libc::O_DSYNC != 0 {
            sync_file(descriptor);
        }
        written_length
    };

    fn fsync(descriptor: c_int) -> c_int = |_original| sync_file(descriptor);

    fn fdatasync(descriptor: c_int) -> c_int = |_original| sync_file(descriptor);

    // A killed process never closes its descriptors, and would keep its locks.
    fn flock(descriptor: c_int, operation: c_int) -> c_int = |_original| 0;
}
