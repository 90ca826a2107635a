//! Access to the hash tables that PostgreSQL keeps in private variables.
//!
//! A table has its own memory context, whose identifier is the table's name. That string follows the `HTAB` structure in
//! one allocation.

use std::ffi::{CStr, c_void};
use std::ptr;
use std::sync::LazyLock;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;

use super::borrow_text;
use super::sys::{self, HASHCTL, HTAB, MemoryContextCallback, MemoryContextData};

/// A marker stays behind this many contexts, so that the markers of absent tables do not keep passing each other.
const MAX_SEARCHED_CONTEXTS: usize = 2;

/// `sizeof(HTAB)`, which no header shows. It is measured on a table of the shim's own.
static NAME_OFFSET: LazyLock<usize> = LazyLock::new(|| {
    const NAME: &CStr = c"branchline probe";
    // SAFETY: the flags name the two fields that are set.
    unsafe {
        let control = sys::palloc0(sys::HASH_CONTROL_SIZE).cast();
        HASHCTL::keysize.write_value(control, 8);
        HASHCTL::entrysize.write_value(control, 8);
        let table = sys::hash_create(NAME.as_ptr(), 1, control, sys::HASH_ELEM | sys::HASH_BLOBS);
        let offset = find_context(iterate_children(sys::TopMemoryContext), NAME)
            .map(|context| MemoryContextData::ident.read_value(context).addr().wrapping_sub(table.addr()));
        sys::hash_destroy(table);
        offset.filter(|&offset| offset < 256).expect("a hash table's name follows its structure")
    }
});

fn iterate_children(parent: *mut MemoryContextData) -> impl Iterator<Item = *mut MemoryContextData> {
    let convert_link = |link: *mut MemoryContextData| (!link.is_null()).then_some(link);
    // SAFETY: the links of a live context lead to live contexts.
    unsafe {
        let first_child = convert_link(MemoryContextData::firstchild.read_value(parent));
        std::iter::successors(first_child, move |&child| convert_link(MemoryContextData::nextchild.read_value(child)))
    }
}

fn find_context(
    mut contexts: impl Iterator<Item = *mut MemoryContextData>,
    name: &CStr,
) -> Option<*mut MemoryContextData> {
    // SAFETY: an identifier is null, or a string that lives as long as its context.
    contexts.find(|&context| unsafe { borrow_text(MemoryContextData::ident.read_value(context)) } == name.to_bytes())
}

/// A table that PostgreSQL may not have created yet, in which case it is empty.
pub struct HashTable {
    name: &'static CStr,
    table: AtomicPtr<HTAB>,
    /// Null, or an empty child of `TopMemoryContext`. The children after it are not the table's context.
    search_marker: AtomicPtr<MemoryContextData>,
}

impl HashTable {
    pub const fn new(name: &'static CStr) -> Self {
        Self { name, table: AtomicPtr::new(ptr::null_mut()), search_marker: AtomicPtr::new(ptr::null_mut()) }
    }

    /// Finds a table whose context is a grandchild of `TopMemoryContext`. The other methods search only its children.
    pub fn locate_nested_table(&'static self) {
        // SAFETY: the variable is set once, at the process's start.
        let table = self.find_table_in(iterate_children(unsafe { sys::TopMemoryContext }).flat_map(iterate_children));
        assert!(table.is_some(), "PostgreSQL has no hash table {:?}", self.name);
    }

    fn find_table_in(&'static self, contexts: impl Iterator<Item = *mut MemoryContextData>) -> Option<*mut HTAB> {
        unsafe extern "C" fn forget_address(address: *mut c_void) {
            // SAFETY: the argument is the field of a static.
            unsafe { &*address.cast::<AtomicPtr<HTAB>>() }.store(ptr::null_mut(), Relaxed);
        }

        let context = find_context(contexts, self.name)?;
        // SAFETY: the context is live. PostgreSQL runs the callback when it destroys the table, and frees it afterwards.
        unsafe {
            let callback = sys::MemoryContextAllocZero(context, sys::CONTEXT_CALLBACK_SIZE).cast();
            MemoryContextCallback::func.write_value(callback, Some(forget_address));
            MemoryContextCallback::arg.write_value(callback, ptr::from_ref(&self.table).cast_mut().cast());
            sys::MemoryContextRegisterResetCallback(context, callback);
            let table = MemoryContextData::ident.read_value(context).wrapping_byte_sub(*NAME_OFFSET).cast_mut().cast();
            self.table.store(table, Relaxed);
            Some(table)
        }
    }

    /// Each transaction looks for tables that may never exist. PostgreSQL adds a context before its siblings, so only
    /// those that precede `search_marker` are searched.
    fn find_table(&'static self) -> Option<*mut HTAB> {
        let known_table = self.table.load(Relaxed);
        if !known_table.is_null() {
            return Some(known_table);
        }
        // SAFETY: `TopMemoryContext` is set at the process's start, and the marker is never deleted.
        unsafe {
            let parent = sys::TopMemoryContext;
            let marker = self.search_marker.load(Relaxed);
            let table = self.find_table_in(iterate_children(parent).take_while(|&child| child != marker));
            if marker.is_null() {
                let marker = sys::AllocSetContextCreateInternal(parent, c"branchline marker".as_ptr(), 0, 1024, 1024);
                self.search_marker.store(marker, Relaxed);
            } else if iterate_children(parent).take_while(|&child| child != marker).count() > MAX_SEARCHED_CONTEXTS {
                sys::MemoryContextSetParent(marker, ptr::null_mut());
                sys::MemoryContextSetParent(marker, parent);
            }
            table
        }
    }

    /// The table must exist.
    pub fn get_table(&'static self) -> *mut HTAB {
        self.find_table().unwrap_or_else(|| panic!("PostgreSQL has no hash table {:?}", self.name))
    }

    pub fn count_entries(&'static self) -> usize {
        // SAFETY: the table is live.
        self.find_table().map_or(0, |table| unsafe { sys::hash_get_num_entries(table) } as usize)
    }

    pub fn list_entries<T>(&'static self) -> Vec<*mut T> {
        let Some(table) = self.find_table() else { return Vec::new() };
        let mut scan = [0usize; sys::HASH_SCAN_SIZE / size_of::<usize>()];
        // SAFETY: the scan runs to its end, and the table does not change meanwhile.
        unsafe {
            sys::hash_seq_init(scan.as_mut_ptr().cast(), table);
            let entries = std::iter::repeat_with(|| sys::hash_seq_search(scan.as_mut_ptr().cast()));
            entries.take_while(|entry| !entry.is_null()).map(<*mut c_void>::cast).collect()
        }
    }
}
