//! [`crate::session_state::sys`], and the Rust declarations generated from this module's `declarations.rs`.

#![allow(non_camel_case_types, non_snake_case, non_upper_case_globals, clippy::upper_case_acronyms)]

use std::ffi::{c_char, c_int, c_uint};
use std::marker::PhantomData;

pub use crate::session_state::sys::*;

include!("declarations.rs");

/// Returns the field at `offset`, for a structure whose type another module declares, or that has many variants.
///
/// # Safety
/// `structure` is live, and has a field of type `T` at `offset`.
pub unsafe fn borrow_field<'a, T>(structure: *mut impl Sized, offset: usize) -> &'a mut T {
    // SAFETY: the caller guarantees it.
    unsafe { &mut *structure.byte_add(offset).cast() }
}

/// Returns a zeroed node in the current memory context.
pub fn allocate_node<T>(tag: NodeTag, byte_count: usize) -> *mut T {
    // SAFETY: a node starts with its tag.
    unsafe {
        let node = palloc0(byte_count);
        node.cast::<NodeTag>().write(tag);
        node.cast()
    }
}

/// Yields the members of a doubly linked list, each of which has its links at `link_offset`.
///
/// # Safety
/// `head` is a `dlist_head` whose list does not change during the iteration.
pub unsafe fn iterate_linked_list<T>(head: *mut dlist_node, link_offset: usize) -> impl Iterator<Item = *mut T> {
    let find_next = move |&node: &*mut dlist_node| {
        // SAFETY: the list is circular, or its head is zeroed.
        Some(unsafe { dlist_node::next.read_value(node) }).filter(|&next| !next.is_null() && next != head)
    };
    std::iter::successors(find_next(&head), find_next).map(move |node| node.wrapping_byte_sub(link_offset).cast())
}
