//! Lends the client's socket to a backend on this host, for as long as the session has only messages to forward.

use std::os::fd::AsFd;
use std::time::Duration;

use branchline_socket_loan::{Loan, Transcript};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, sleep};

use super::Session;
use crate::backend::Backend;
use crate::protocol::{SqlError, SqlResult, sqlstate};

/// PostgreSQL's receive buffer. A backend passes any longer request to the gateway.
const MAX_DIRECT_REQUEST_BYTES: usize = 8 << 10;
/// A loan with fewer transcript entries has cost more than forwarding them, so the next one is delayed.
const MIN_PROFITABLE_ENTRY_COUNT: usize = 16;
/// A transfer is one nonblocking system call, so only a preempted or stopped backend makes the gateway wait again.
const TRANSFER_POLL_INTERVAL: Duration = Duration::from_millis(1);

impl Session<'_> {
    /// Every change of the result that a loan must not outlast raises the session's signal.
    fn may_lend_socket(&self, backend: &Backend) -> bool {
        let gateway = self.gateway;
        backend.lender.is_some()
            && !self.relay.client.is_encrypted()
            && gateway.config.socket_loan_threshold > 0
            && gateway.config.max_message_bytes >= MAX_DIRECT_REQUEST_BYTES
            && !self.handle.is_evicted()
            && self.is_loan_allowed_by_swap(backend)
            && matches!(gateway.directory.find_target(&self.handle.route), Ok(Some(target)) if target == backend.target)
    }

    /// A session confirms a generation only while it has the socket, and a drain waits for that confirmation.
    fn is_loan_allowed_by_swap(&self, backend: &Backend) -> bool {
        let swap = self.gateway.swaps.get_session_state(&backend.target);
        let is_confirmed = swap.generation == self.handle.progress.lock().completed_generation;
        swap.generation == 0
            || (is_confirmed && swap.hold.is_none_or(|(hold, _)| hold.allows_loan(&self.handle.activity.lock())))
    }

    /// Starts, continues or cancels the relay's countdown to the next loan.
    pub(super) fn schedule_loan(&mut self, backend: &Backend) {
        let batch_count = self.relay.batches_until_loan.unwrap_or(self.gateway.config.socket_loan_threshold);
        self.relay.batches_until_loan = self.may_lend_socket(backend).then_some(batch_count);
    }

    /// Returns when the relay has the socket again, and has accepted the loan's messages. It consumes signals.
    pub(super) async fn lend_socket(&mut self, backend: &mut Backend) -> SqlResult<()> {
        self.relay.batches_until_loan = None;
        let loan_time = Instant::now();
        let lender = backend.lender.as_ref().expect("a loan is scheduled only with a lender");
        let loan = match lender.lend_socket(self.relay.client.detach_socket()?, backend.peer.get_descriptor()?) {
            Ok(loan) => loan,
            Err(error) => {
                tracing::debug!(%error, "lending a client's socket failed");
                return Ok(());
            }
        };
        self.gateway.metrics.socket_loans.inc();
        self.handle.activity.lock().is_lent = true;
        #[allow(unsafe_code)]
        // SAFETY: the registration borrows the descriptor, and is dropped at the end of the block.
        if let Ok(events) = unsafe { AsyncFd::register_with_interest(loan.as_fd(), Interest::READABLE) } {
            tokio::select! {
                _ = events.readable() => {}
                () = self.handle.signal.wait_until(|| !self.may_lend_socket(backend)) => {}
            }
        }
        let transcript = self.wait_for_transcript(&loan, backend).await?;
        let entries = transcript.list_entries()?;
        self.gateway.metrics.direct_transfers.inc_by(entries.len() as u64);
        let result = self.relay.replay_entries(&entries, loan_time, backend, self.handle);
        let mut activity = self.handle.activity.lock();
        activity.is_lent = false;
        activity.continuation = None;
        self.relay.is_mid_response = !backend.peer.is_forwarded();
        self.relay.batches_until_loan = (entries.len() >= MIN_PROFITABLE_ENTRY_COUNT).then_some(0);
        result
    }

    async fn wait_for_transcript(&self, loan: &Loan, backend: &Backend) -> SqlResult<Transcript> {
        let poll_transcript = async {
            loop {
                if let Some(transcript) = loan.end_loan(backend.peer.get_descriptor()?)? {
                    return Ok(transcript);
                }
                sleep(TRANSFER_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            result = poll_transcript => result,
            _ = self.gateway.wait_for_replacement(self.handle, &backend.target) => {
                let message = "terminating connection: its server stopped while using the connection's socket";
                Err(SqlError::create_fatal(sqlstate::TRANSACTION_RESOLUTION_UNKNOWN, message))
            }
        }
    }
}
