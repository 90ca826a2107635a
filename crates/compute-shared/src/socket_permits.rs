//! Marks the sockets that Branchline itself needs, so that the agent allows them on a branch without outbound access.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use zerocopy::FromBytes;

use crate::SharedServer;

const MAX_PERMIT_COUNT: usize = 4096;

/// The ID of each thread that holds a permit. Zero marks a free slot.
#[derive(FromBytes)]
#[repr(C, align(64))]
pub(crate) struct SocketPermits([AtomicU32; MAX_PERMIT_COUNT]);

impl SocketPermits {
    /// Starts at the slot where `thread_id` most likely is.
    fn iterate_slots(&self, thread_id: u32) -> impl Iterator<Item = &AtomicU32> {
        let (earlier, later) = self.0.split_at(thread_id as usize % MAX_PERMIT_COUNT);
        later.iter().chain(earlier)
    }
}

/// Until it is dropped, the thread can create sockets, including those of name resolution inside libc.
pub struct SocketPermit<'a>(&'a AtomicU32);

impl Drop for SocketPermit<'_> {
    fn drop(&mut self) {
        self.0.store(0, SeqCst);
    }
}

impl SharedServer {
    pub fn acquire_socket_permit(&self) -> SocketPermit<'_> {
        let thread_id = rustix::thread::gettid().as_raw_pid().unsigned_abs();
        loop {
            let mut slots = self.get_header().socket_permits.iterate_slots(thread_id);
            match slots.find(|slot| slot.compare_exchange(0, thread_id, SeqCst, SeqCst).is_ok()) {
                Some(slot) => return SocketPermit(slot),
                None => std::thread::yield_now(),
            }
        }
    }

    pub fn has_socket_permit(&self, thread_id: u32) -> bool {
        let mut slots = self.get_header().socket_permits.iterate_slots(thread_id);
        thread_id != 0 && slots.any(|slot| slot.load(SeqCst) == thread_id)
    }

    pub fn may_create_socket(&self, thread_id: u32) -> bool {
        self.get_routing().is_ok_and(|routing| routing.may_connect_outbound()) || self.has_socket_permit(thread_id)
    }
}
