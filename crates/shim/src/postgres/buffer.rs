//! Exclusive access to a page in shared buffers.

use std::ffi::{c_int, c_uint, c_void};

use branchline_postgres_format::Page;
use branchline_types::{Key, KeyKind, PAGE_SIZE, RelationFork, RelationId};

use super::read_global;
use super::sys::{self, BufferTag};

/// `RelFileLocator`, which the declarations cannot pass by value.
#[repr(C)]
struct FileLocator([sys::Oid; 3]);

unsafe extern "C" {
    fn ReadBufferWithoutRelcache(
        file: FileLocator,
        fork: sys::ForkNumber,
        block: sys::BlockNumber,
        mode: c_uint,
        strategy: *mut c_void,
        is_permanent: bool,
    ) -> c_int;
}

/// It has no destructor, because an error releases the buffer.
pub struct LockedBuffer {
    buffer: c_int,
    is_logged: bool,
}

impl LockedBuffer {
    /// Takes over the pin of `buffer`.
    ///
    /// # Safety
    /// `buffer` is a pinned shared buffer, and `is_logged` tells whether its page is permanent.
    pub unsafe fn lock_pinned(buffer: c_int, is_logged: bool) -> Self {
        // SAFETY: the caller guarantees it.
        unsafe { sys::LockBuffer(buffer, sys::BUFFER_LOCK_EXCLUSIVE) };
        Self { buffer, is_logged }
    }

    /// An invalid page reads as zeros.
    ///
    /// # Safety
    /// The block exists until the buffer is released, and `is_logged` tells whether it is permanent.
    pub unsafe fn lock_block(file: RelationFork, block: u32, is_logged: bool) -> Self {
        let RelationId { tablespace, database, number } = file.relation;
        let (locator, fork) = (FileLocator([tablespace, database, number]), file.fork as sys::ForkNumber);
        // SAFETY: the caller guarantees it.
        unsafe {
            let buffer = ReadBufferWithoutRelcache(
                locator,
                fork,
                block,
                sys::RBM_ZERO_ON_ERROR,
                std::ptr::null_mut(),
                is_logged,
            );
            Self::lock_pinned(buffer, is_logged)
        }
    }

    fn locate_page(&self) -> *mut Page {
        read_global!(BufferBlocks).wrapping_add((self.buffer as usize - 1) * PAGE_SIZE).cast()
    }

    pub fn get_page(&self) -> &Page {
        // SAFETY: the buffer is pinned and locked.
        unsafe { &*self.locate_page() }
    }

    /// Applies `change` on a primary, and logs an image of the page. The image of a standard page omits its free space.
    pub fn change_page(&mut self, is_standard: bool, change: impl FnOnce(&mut Page)) {
        // SAFETY: the buffer is pinned and locked exclusively.
        unsafe {
            sys::CritSectionCount += 1;
            change(&mut *self.locate_page());
            sys::MarkBufferDirty(self.buffer);
            if self.is_logged {
                sys::log_newpage_buffer(self.buffer, is_standard);
            }
            sys::CritSectionCount -= 1;
        }
    }

    pub fn release_buffer(self) {
        // SAFETY: the buffer is pinned and locked.
        unsafe { sys::UnlockReleaseBuffer(self.buffer) };
    }
}

pub struct Buffer {
    pub number: c_int,
    pub key: Key,
    pub state: u32,
}

/// Returns the valid buffers whose flags in `mask` equal `flags`. It takes no locks, so a result can be outdated or torn.
pub fn iterate_buffers(mask: u32, flags: u32) -> impl Iterator<Item = Buffer> {
    // SAFETY: the array has `NBuffers` descriptors, and lives as long as the process.
    let read_buffer = move |index: c_int| unsafe {
        let descriptor = read_global!(BufferDescriptors).byte_add(index as usize * sys::BUFFERDESC_PAD_TO_SIZE);
        let state = descriptor.byte_add(sys::BUFFER_STATE_OFFSET).cast::<u32>().read_volatile();
        if state & (mask | sys::BM_VALID) != flags | sys::BM_VALID {
            return None;
        }
        let tag = descriptor.byte_add(sys::BUFFER_TAG_OFFSET).cast();
        let key = Key {
            kind: KeyKind::RELATION_PAGE,
            tablespace: BufferTag::spcOid.read_value(tag),
            database: BufferTag::dbOid.read_value(tag),
            relation: BufferTag::relNumber.read_value(tag),
            fork: BufferTag::forkNum.read_value(tag) as u8,
            block: BufferTag::blockNum.read_value(tag),
        };
        Some(Buffer { number: index + 1, key, state })
    };
    (0..read_global!(NBuffers)).filter_map(read_buffer)
}
