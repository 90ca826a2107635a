//! Records what each of a server's processes works for, which PostgreSQL's views cannot tell.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use zerocopy::FromBytes;

use crate::SharedServer;

/// Linux's `PID_MAX_LIMIT`.
pub(crate) const MAX_PID_COUNT: usize = 1 << 22;
const CLASSES_PER_WORD: usize = 32;
const CLASS_MASK: u64 = 0b11;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessClass {
    Other,
    /// A backend of one of the cluster's gateways.
    Gateway,
    DirectClient,
    /// It waits at the [`JobGate`](crate::JobGate), or has passed it and not left.
    Job,
}

/// Two bits for each PID. Every login overwrites its own, so the exit of a backend needs no cleanup.
#[derive(FromBytes)]
#[repr(C, align(64))]
pub(crate) struct ProcessClasses([AtomicU64; MAX_PID_COUNT / CLASSES_PER_WORD]);

impl ProcessClasses {
    /// Returns the word, and the shift of the class in it.
    fn locate_class(&self, pid: u32) -> (&AtomicU64, usize) {
        (&self.0[pid as usize % MAX_PID_COUNT / CLASSES_PER_WORD], pid as usize % CLASSES_PER_WORD * 2)
    }
}

impl SharedServer {
    /// Sets the class of the calling process.
    pub fn set_process_class(&self, class: ProcessClass) {
        let (word, shift) = self.get_header().process_classes.locate_class(std::process::id());
        // Only this process changes these bits.
        let changed_bits = ((word.load(SeqCst) >> shift) ^ class as u64) & CLASS_MASK;
        word.fetch_xor(changed_bits << shift, SeqCst);
    }

    /// Unless `class` is `Job`, `pid` must be that of a backend with a TCP connection.
    pub fn has_process_class(&self, pid: u32, class: ProcessClass) -> bool {
        let (word, shift) = self.get_header().process_classes.locate_class(pid);
        (word.load(SeqCst) >> shift) & CLASS_MASK == class as u64
    }
}
