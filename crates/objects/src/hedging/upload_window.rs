//! Limits the bytes of concurrent uploads to about what the link has recently carried.
//!
//! Uploads share the link, and the client library does not report their progress. On a slow link, too many would all
//! time out and restart together, for ever. With fewer, each gets the rate that its timeout assumes.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

use super::parse_database;

/// Smaller uploads, such as probes and manifests, never wait for this window.
const MIN_LIMITED_BYTES: u64 = 64 << 10;
/// Also bounds an unused limit. The kernel still sends what an abandoned upload has buffered, so a burst on a link that
/// has become slow would occupy it long after the timeout.
const INITIAL_LIMIT_BYTES: u64 = 32 << 20;
const DECREASE_DIVISOR: u64 = 4;
/// An upload that needs at most this fraction of its timeout adds its size to the limit.
const PROMPT_TIME_DIVISOR: u32 = 3;

#[derive(Debug, Default)]
struct Usage {
    limit_bytes: u64,
    used_bytes: u64,
    /// Uploads that began before a decrease say nothing about the new limit.
    decrease_count: u64,
    /// The running uploads of each database that has any.
    upload_counts: HashMap<String, usize>,
    congested_databases: HashSet<String>,
    /// The ID and database of each waiting upload. Admission is in this order, so that small ones do not starve a large one.
    queue: Vec<(u64, String)>,
    last_upload_id: u64,
}

#[derive(Debug)]
pub(crate) struct UploadWindow {
    usage: watch::Sender<Usage>,
}

impl Default for UploadWindow {
    fn default() -> Self {
        let usage = Usage { limit_bytes: INITIAL_LIMIT_BYTES, ..Usage::default() };
        Self { usage: watch::Sender::new(usage) }
    }
}

/// Removes an upload from `Usage::queue` when it is admitted or canceled.
struct QueueEntry<'a> {
    window: &'a UploadWindow,
    upload_id: u64,
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        self.window.usage.send_modify(|usage| usage.queue.retain(|(id, _)| *id != self.upload_id));
    }
}

pub(crate) struct UploadPermit<'a> {
    window: &'a UploadWindow,
    database: String,
    byte_count: u64,
    decrease_count: u64,
    started_at: Instant,
}

impl Usage {
    fn has_room(&self, byte_count: u64) -> bool {
        self.used_bytes == 0 || self.used_bytes + byte_count <= self.limit_bytes
    }

    /// The uploads that fill the window may hang for a reason that does not apply to this database.
    fn is_exempt(&self, database: &str) -> bool {
        !self.upload_counts.contains_key(database) && !self.congested_databases.contains(database)
    }
}

impl UploadWindow {
    fn enqueue_upload(&self, database: &str) -> QueueEntry<'_> {
        let mut upload_id = 0;
        self.usage.send_modify(|usage| {
            usage.last_upload_id += 1;
            upload_id = usage.last_upload_id;
            usage.queue.push((upload_id, database.to_owned()));
        });
        QueueEntry { window: self, upload_id }
    }

    /// Returns the decrease count at the admission.
    async fn admit_upload(&self, database: &str, byte_count: u64) -> u64 {
        let entry = self.enqueue_upload(database);
        let mut changes = self.usage.subscribe();
        let mut decrease_count = 0;
        let mut try_admission = |usage: &mut Usage| {
            let is_first = usage.queue[0].0 == entry.upload_id;
            let is_admitted = usage.is_exempt(database) || (is_first && usage.has_room(byte_count));
            if is_admitted {
                usage.used_bytes += byte_count;
                *usage.upload_counts.entry(database.to_owned()).or_default() += 1;
                decrease_count = usage.decrease_count;
            }
            is_admitted
        };
        while !self.usage.send_if_modified(&mut try_admission) {
            changes.changed().await.expect("self owns the sender");
        }
        decrease_count
    }

    /// One upload may always run, and one of each database that has had no congestion since its last prompt upload.
    /// Returns `None` if the limit does not apply.
    pub async fn acquire_permit(&self, path: &str, byte_count: u64) -> Option<UploadPermit<'_>> {
        if byte_count < MIN_LIMITED_BYTES {
            return None;
        }
        let database = parse_database(path);
        let decrease_count = self.admit_upload(database, byte_count).await;
        let database = database.to_owned();
        Some(UploadPermit { window: self, database, byte_count, decrease_count, started_at: Instant::now() })
    }
}

impl UploadPermit<'_> {
    pub fn report_outcome(self, is_congested: bool, timeout: Duration) {
        self.window.usage.send_modify(|usage| {
            if is_congested {
                usage.congested_databases.insert(self.database.clone());
                // Its other uploads may hang too, so every other database goes first. The sort is stable.
                usage.queue.sort_by_key(|(_, database)| *database == self.database);
            }
            if is_congested && usage.decrease_count == self.decrease_count {
                usage.limit_bytes = usage.used_bytes / DECREASE_DIVISOR;
                usage.decrease_count += 1;
            } else if !is_congested && self.started_at.elapsed() <= timeout / PROMPT_TIME_DIVISOR {
                usage.congested_databases.remove(&self.database);
                let max_bytes = INITIAL_LIMIT_BYTES.max(2 * usage.used_bytes);
                usage.limit_bytes = max_bytes.min(usage.limit_bytes + self.byte_count);
            }
        });
    }
}

impl Drop for UploadPermit<'_> {
    fn drop(&mut self) {
        self.window.usage.send_modify(|usage| {
            usage.used_bytes -= self.byte_count;
            usage.upload_counts.entry(self.database.clone()).and_modify(|count| *count -= 1);
            usage.upload_counts.retain(|_, count| *count > 0);
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const PATH: &str = "/bucket/databases/1/layer";
    const UPLOAD_BYTES: u64 = 4 << 20;
    const TIMEOUT: Duration = Duration::from_secs(3600);

    /// Returns how many of 32 uploads may run at once, after they have all reported `is_congested`.
    fn run_uploads(window: &UploadWindow, is_congested: bool) -> usize {
        let acquire_permit =
            |_| tokio::task::unconstrained(window.acquire_permit(PATH, UPLOAD_BYTES)).now_or_never()?;
        let permits: Vec<_> = (0..32).map_while(acquire_permit).collect();
        assert!(window.acquire_permit(PATH, 0).now_or_never().is_some(), "a probe waits");
        permits.into_iter().map(|permit| permit.report_outcome(is_congested, TIMEOUT)).count()
    }

    #[tokio::test]
    async fn timeouts_lower_the_concurrency_and_prompt_uploads_restore_it() {
        let window = UploadWindow::default();
        assert_eq!([true; 4].map(|is_congested| run_uploads(&window, is_congested)), [8, 2, 1, 1]);
        assert_eq!([false; 6].map(|is_congested| run_uploads(&window, is_congested)), [1, 1, 2, 4, 8, 8]);
    }

    #[tokio::test]
    async fn database_without_timeouts_passes_the_hung_uploads_of_another() {
        let window = UploadWindow::default();
        (0..4).for_each(|_| _ = run_uploads(&window, true));
        let _hung_permit = window.acquire_permit(PATH, UPLOAD_BYTES).await;
        let acquire_permit = || window.acquire_permit("/bucket/databases/2/layer", UPLOAD_BYTES).now_or_never()?;
        let permit = acquire_permit().unwrap();
        assert!(acquire_permit().is_none());
        permit.report_outcome(true, TIMEOUT);
        assert!(acquire_permit().is_none());
    }

    #[tokio::test]
    async fn database_with_a_timeout_waits_for_one_hung_upload_of_another() {
        const OTHER_PATH: &str = "/bucket/databases/2/layer";
        let window = UploadWindow::default();
        (0..4).for_each(|_| _ = run_uploads(&window, true));
        let hung_permit = window.acquire_permit(PATH, UPLOAD_BYTES).await.unwrap();
        window.acquire_permit(OTHER_PATH, UPLOAD_BYTES).await.unwrap().report_outcome(true, TIMEOUT);
        let mut waiters = [PATH, PATH, OTHER_PATH].map(|path| Box::pin(window.acquire_permit(path, UPLOAD_BYTES)));
        let mut poll_waiters = || waiters.each_mut().map(|waiter| waiter.now_or_never());
        assert_eq!(poll_waiters().map(|permit| permit.is_some()), [false; 3]);
        hung_permit.report_outcome(true, TIMEOUT);
        assert_eq!(poll_waiters().map(|permit| permit.is_some()), [false, false, true]);
    }

    #[tokio::test]
    async fn limit_grows_while_prompt_uploads_fill_it() {
        let window = UploadWindow::default();
        let acquire_permit = || tokio::task::unconstrained(window.acquire_permit(PATH, UPLOAD_BYTES)).now_or_never()?;
        let mut permits = Vec::new();
        for expected_count in 8..64 {
            permits.extend(std::iter::from_fn(acquire_permit));
            assert_eq!(permits.len(), expected_count);
            permits.swap_remove(0).report_outcome(false, TIMEOUT);
        }
    }
}
