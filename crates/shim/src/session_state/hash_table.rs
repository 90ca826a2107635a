//! Access to the hash tables that PostgreSQL keeps in private variables.
//!
//! A table has its own memory context, whose identifier is the table's name. That string follows the `HTAB` structure in
//! one allocation.

use std::ffi::{CStr, c_char, c_void};
use std::ptr;
use std::sync::LazyLock;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;

use super::sys::{self, HASHCTL, HTAB, MemoryContextData};
use crate::postgres::borrow_text;

/// `sizeof(HTAB)`, which no header shows. It is measured on a table of the shim's own.
static NAME_OFFSET: LazyLock<usize> = LazyLock::new(|| {
    const NAME: &CStr = c"branchline probe";
    // SAFETY: the flags name the two fields that are set.
    unsafe {
        let control = sys::palloc0(sys::HASH_CONTROL_SIZE).cast();
        HASHCTL::keysize.write_value(control, 8);
        HASHCTL::entrysize.write_value(control, 8);
        let table = sys::hash_create(NAME.as_ptr(), 1, control, sys::HASH_ELEM | sys::HASH_BLOBS);
        let offset = find_name(sys::TopMemoryContext, NAME).map(|name| name.addr().wrapping_sub(table.addr()));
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

fn find_name(parent: *mut MemoryContextData, name: &CStr) -> Option<*const c_char> {
    // SAFETY: an identifier is null, or a string that lives as long as its context.
    unsafe {
        let mut identifiers = iterate_children(parent).map(|child| MemoryContextData::ident.read_value(child));
        identifiers.find(|&identifier| borrow_text(identifier) == name.to_bytes())
    }
}

/// A table that PostgreSQL may not have created yet, in which case it is empty.
pub struct HashTable {
    name: &'static CStr,
    table: AtomicPtr<HTAB>,
}

impl HashTable {
    pub const fn new(name: &'static CStr) -> Self {
        Self { name, table: AtomicPtr::new(ptr::null_mut()) }
    }

    /// Must precede the table's destruction.
    pub fn forget_address(&self) {
        self.table.store(ptr::null_mut(), Relaxed);
    }

    /// Finds a table whose context is a grandchild of `TopMemoryContext`. The other methods search only its children.
    pub fn locate_nested_table(&self) {
        // SAFETY: the variable is set once, at the process's start.
        let table = iterate_children(unsafe { sys::TopMemoryContext }).find_map(|parent| self.find_table_in(parent));
        assert!(table.is_some(), "PostgreSQL has no hash table {:?}", self.name);
    }

    fn find_table_in(&self, parent: *mut MemoryContextData) -> Option<*mut HTAB> {
        if self.table.load(Relaxed).is_null() {
            self.table.store(find_name(parent, self.name)?.wrapping_byte_sub(*NAME_OFFSET).cast_mut().cast(), Relaxed);
        }
        Some(self.table.load(Relaxed))
    }

    fn find_table(&self) -> Option<*mut HTAB> {
        // SAFETY: the variable is set once, at the process's start.
        self.find_table_in(unsafe { sys::TopMemoryContext })
    }

    /// The table must exist.
    pub fn get_table(&self) -> *mut HTAB {
        self.find_table().unwrap_or_else(|| panic!("PostgreSQL has no hash table {:?}", self.name))
    }

    pub fn count_entries(&self) -> usize {
        // SAFETY: the table is live.
        self.find_table().map_or(0, |table| unsafe { sys::hash_get_num_entries(table) } as usize)
    }

    pub fn list_entries<T>(&self) -> Vec<*mut T> {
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
