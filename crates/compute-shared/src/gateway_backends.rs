//! Marks the backends of the cluster's gateways, which PostgreSQL's views cannot tell from those of direct clients.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use zerocopy::FromBytes;

use crate::SharedServer;

/// Linux's `PID_MAX_LIMIT`.
const MAX_PID_COUNT: usize = 1 << 22;

/// One bit for each PID. Every login overwrites its own, so an exit needs no cleanup.
#[derive(FromBytes)]
#[repr(C, align(64))]
pub(crate) struct GatewayBackends([AtomicU64; MAX_PID_COUNT / 64]);

impl GatewayBackends {
    fn locate_bit(&self, pid: u32) -> (&AtomicU64, u64) {
        (&self.0[pid as usize % MAX_PID_COUNT / 64], 1 << (pid % 64))
    }
}

impl SharedServer {
    /// Records who opened the calling backend's connection.
    pub fn record_login(&self, is_from_gateway: bool) {
        let (word, bit) = self.get_header().gateway_backends.locate_bit(std::process::id());
        if is_from_gateway {
            word.fetch_or(bit, SeqCst);
        } else {
            word.fetch_and(!bit, SeqCst);
        }
    }

    /// `pid` must be that of a backend with a TCP connection.
    pub fn is_gateway_backend(&self, pid: u32) -> bool {
        let (word, bit) = self.get_header().gateway_backends.locate_bit(pid);
        word.load(SeqCst) & bit != 0
    }
}
