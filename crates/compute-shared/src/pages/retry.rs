//! The loop that fetches a set of pages across page-server restarts and shard moves.

use std::time::{Duration, Instant};

use branchline_page_protocol::MAX_BATCH_PAGES;
use branchline_types::{Error, ErrorKind, Key, KeyKind, Lsn, PAGE_SIZE, Result};

use super::Access;
use super::fetcher::{FetchedPage, Fetcher};
use crate::SharedServer;
use crate::sync::POLL_INTERVAL;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);
/// A cancel fails a read only after this long, so that a healthy read ends with PostgreSQL's own cancel error.
pub const CANCEL_DELAY: Duration = Duration::from_millis(500);
/// How long a read waits for an object that the store answers with server errors. They can be throttling or damage.
const UNREADABLE_OBJECT_TIMEOUT: Duration = Duration::from_secs(60);

/// A set of pages that someone waits for.
pub(super) trait PageRequest {
    /// Returns the pages that are still needed, most urgent first, each with a committed `not_modified_since`.
    fn list_missing_pages(&mut self) -> Result<Vec<(Key, Lsn)>>;
    fn get_max_request_pages(&self) -> usize {
        MAX_BATCH_PAGES
    }
    fn is_link_saturated(&self) -> bool {
        false
    }
    /// True for pages that are loaded ahead of their use, for which an error is better than a long wait.
    fn is_optional(&self) -> bool {
        false
    }
    /// Returns false if the page is not part of this request.
    fn accept_page(&mut self, page: &FetchedPage<'_>) -> Result<bool>;
}

/// Returns a function that fails once the server is closed or the caller is cancelled.
pub(super) fn build_wait_check(server: &SharedServer, is_cancelled: impl Fn() -> bool) -> impl Fn() -> Result<()> {
    let start_time = Instant::now();
    move || {
        server.get_header().closed.check_open()?;
        if is_cancelled() && start_time.elapsed() >= CANCEL_DELAY {
            return Err(Error::unavailable("the read was cancelled while it waited for a page server"));
        }
        Ok(())
    }
}

/// Caches a page that nobody waits for. A failure shows again when the page is read.
pub(super) fn cache_prefetched_page(server: &SharedServer, page: &FetchedPage<'_>) {
    if page.key.kind == KeyKind::RELATION_PAGE {
        let _ = server.accept_page(page, Access::Random, &mut [0; PAGE_SIZE]);
    }
}

/// Retries `Unavailable` and `Fenced` without limit, until the server is closed or `is_cancelled` returns true.
pub(super) fn fetch_requested_pages(
    fetcher: &mut Fetcher,
    request: &mut impl PageRequest,
    is_cancelled: impl Fn() -> bool,
) -> Result<()> {
    let server = fetcher.get_server();
    let check_wait = build_wait_check(server, is_cancelled);
    let mut retry_delay = MIN_RETRY_DELAY;
    let (mut has_discarded_prefetches, mut first_unreadable_time) = (false, None);
    loop {
        let mut pages = request.list_missing_pages()?;
        let Some(&(awaited_key, _)) = pages.first() else { return Ok(()) };
        pages.retain(|(key, _)| !fetcher.is_pending(key));
        fetcher.is_link_saturated = request.is_link_saturated();
        let mut accept_result = Ok(());
        let fetch_result = fetcher.request_pages(&pages, request.get_max_request_pages(), &check_wait).and_then(|()| {
            fetcher.receive_reply(&awaited_key, &check_wait, |page| match request.accept_page(page) {
                Ok(true) => {}
                Ok(false) => cache_prefetched_page(server, page),
                Err(error) => accept_result = Err(error),
            })
        });
        accept_result?;
        let Err(error) = fetch_result else { continue };
        check_wait().map_err(|reason| Error { message: format!("{reason} ({error})"), ..reason })?;
        let is_object_awaited = has_discarded_prefetches
            && !request.is_optional()
            && error.is_unreadable_object()
            && first_unreadable_time.get_or_insert_with(Instant::now).elapsed() < UNREADABLE_OBJECT_TIMEOUT;
        if is_object_awaited || matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Fenced) {
            std::thread::sleep(retry_delay);
            retry_delay = POLL_INTERVAL.min(retry_delay * 2);
        } else if has_discarded_prefetches {
            return Err(error);
        } else {
            // The cause may be a page that was only prefetched.
            fetcher.disconnect_all();
            has_discarded_prefetches = true;
        }
    }
}
