//! The memory that both sides of a loan map: a state word, the result of the running system call, and the entries.

#![allow(unsafe_code)]

use std::cell::UnsafeCell;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::ptr::{self, NonNull};
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

use crate::transcript::Direction;

pub const MAX_TRANSCRIPT_BYTES: usize = 192 << 10;
/// The entry of the running send follows the transcript, and has at most this size.
pub const MAX_SEND_ENTRY_BYTES: usize = 64 << 10;
pub const CAPACITY_BYTES: usize = MAX_TRANSCRIPT_BYTES + MAX_SEND_ENTRY_BYTES;

/// The state word has these flags above the byte count of the published entries.
const IS_RECEIVING: u64 = 1 << 32;
const IS_SENDING: u64 = 1 << 33;
const HAS_ENDED: u64 = 1 << 34;
/// The value of `msg_len` until the system call has returned.
const NO_RESULT: u32 = u32::MAX;

#[derive(Clone, Copy, Default)]
pub struct LoanState {
    /// The size of the published entries, which never change.
    pub entry_bytes: usize,
    /// The system call that the backend has begun on the client's socket. A receive fills the entry after the published
    /// ones, and a send has its entry at `MAX_TRANSCRIPT_BYTES`.
    pub transfer: Option<Direction>,
}

impl LoanState {
    fn encode_word(self) -> u64 {
        self.entry_bytes as u64
            | match self.transfer {
                None => 0,
                Some(Direction::Request) => IS_RECEIVING,
                Some(Direction::Response) => IS_SENDING,
            }
    }

    fn decode_word(word: u64) -> Self {
        let flags = [(IS_RECEIVING, Direction::Request), (IS_SENDING, Direction::Response)];
        let transfer = flags.into_iter().find_map(|(flag, direction)| (word & flag != 0).then_some(direction));
        Self { entry_bytes: word as u32 as usize, transfer }
    }
}

#[repr(C)]
struct Layout {
    state: AtomicU64,
    /// The kernel stores `msg_len` before a signal can stop or kill the backend, so the gateway always learns the result
    /// of a transfer. A return value would be lost with the process.
    call: UnsafeCell<libc::mmsghdr>,
    entries: UnsafeCell<[u8; CAPACITY_BYTES]>,
}

pub struct LoanMemory(NonNull<Layout>);

// SAFETY: the mapping belongs to no thread.
unsafe impl Send for LoanMemory {}
// SAFETY: the methods that take `&self` use atomics, or only copy bytes out.
unsafe impl Sync for LoanMemory {}

impl LoanMemory {
    /// The file's size is sealed, so the backend cannot make the gateway's accesses fault.
    pub fn create_file() -> io::Result<OwnedFd> {
        let file = memfd_create(c"branchline socket loan", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&file, size_of::<Layout>() as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Ok(file)
    }

    /// `file` is from `create_file`.
    pub fn map_file(file: &OwnedFd) -> io::Result<Self> {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel selects an unused address.
        let address = unsafe { mmap(ptr::null_mut(), size_of::<Layout>(), protection, MapFlags::SHARED, file, 0) }?;
        Ok(Self(NonNull::new(address.cast()).expect("a mapping is not at address zero")))
    }

    fn get_layout(&self) -> &Layout {
        // SAFETY: the mapping lives as long as `self`, and each field allows mutation and any bit pattern.
        unsafe { self.0.as_ref() }
    }

    fn get_result(&self) -> &AtomicU32 {
        // SAFETY: the field is aligned, and lives as long as `self`.
        unsafe { AtomicU32::from_ptr(&raw mut (*self.get_layout().call.get()).msg_len) }
    }

    /// Returns `None` if the range exceeds the mapping.
    fn locate_bytes(&self, offset: usize, byte_count: usize) -> Option<*mut u8> {
        let start = self.get_layout().entries.get().cast::<u8>();
        (offset + byte_count <= CAPACITY_BYTES).then(|| start.wrapping_add(offset))
    }

    /// Returns false if the loan has ended.
    pub fn replace_state(&self, current: LoanState, next: LoanState) -> bool {
        if next.transfer.is_some() {
            self.get_result().store(NO_RESULT, Release);
        }
        self.get_layout().state.compare_exchange(current.encode_word(), next.encode_word(), AcqRel, Acquire).is_ok()
    }

    /// Returns the final state. Either side can call it, any number of times.
    pub fn end_loan(&self) -> LoanState {
        LoanState::decode_word(self.get_layout().state.fetch_or(HAS_ENDED, AcqRel))
    }

    /// Returns the byte count of the last transfer, or `None` while it runs.
    pub fn get_transferred_bytes(&self) -> Option<usize> {
        Some(self.get_result().load(Acquire)).filter(|&count| count != NO_RESULT).map(|count| count as usize)
    }

    pub fn write_bytes(&mut self, offset: usize, bytes: &[u8]) {
        let destination = self.locate_bytes(offset, bytes.len()).expect("the caller checks the capacity");
        // SAFETY: the range is inside the mapping.
        unsafe { destination.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) }
    }

    pub fn read_bytes(&self, offset: usize, buffer: &mut [u8]) {
        let source = self.locate_bytes(offset, buffer.len()).expect("the caller checks the capacity");
        // SAFETY: the range is inside the mapping.
        unsafe { source.copy_to_nonoverlapping(buffer.as_mut_ptr(), buffer.len()) }
    }

    /// Receives at most `max_bytes` into the transcript at `offset`, without blocking.
    pub fn receive_from(&mut self, socket: BorrowedFd<'_>, offset: usize, max_bytes: usize) -> io::Result<usize> {
        let buffer = self.locate_bytes(offset, max_bytes).expect("the caller checks the capacity");
        // SAFETY: `call` describes a range inside the mapping.
        self.run_transfer(buffer, max_bytes, |call| unsafe {
            libc::recvmmsg(socket.as_raw_fd(), call, 1, libc::MSG_DONTWAIT, ptr::null_mut())
        })
    }

    /// Sends a prefix of `bytes` without blocking.
    pub fn send_to(&mut self, socket: BorrowedFd<'_>, bytes: &[u8]) -> io::Result<usize> {
        // SAFETY: `call` describes `bytes`, which the kernel only reads.
        self.run_transfer(bytes.as_ptr().cast_mut(), bytes.len(), |call| unsafe {
            libc::sendmmsg(socket.as_raw_fd(), call, 1, libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL)
        })
    }

    fn run_transfer(
        &mut self,
        buffer: *mut u8,
        byte_count: usize,
        make_call: impl FnOnce(*mut libc::mmsghdr) -> libc::c_int,
    ) -> io::Result<usize> {
        let mut vector = libc::iovec { iov_base: buffer.cast(), iov_len: byte_count };
        let call = self.get_layout().call.get();
        // SAFETY: only the backend uses `msg_hdr`, whose other fields stay zero.
        unsafe {
            (*call).msg_hdr.msg_iov = &raw mut vector;
            (*call).msg_hdr.msg_iovlen = 1;
        }
        if make_call(call) < 0 {
            self.get_result().store(0, Release);
            return Err(io::Error::last_os_error());
        }
        Ok(self.get_transferred_bytes().expect("the kernel stores msg_len"))
    }
}

impl Drop for LoanMemory {
    fn drop(&mut self) {
        // SAFETY: no reference into the mapping outlives `self`.
        unsafe { munmap(self.0.as_ptr().cast(), size_of::<Layout>()) }.expect("the range is mapped");
    }
}
