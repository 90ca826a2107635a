//! The shim's bindings to the PostgreSQL server, with PostgreSQL's names.
//!
//! `declarations.rs` lists the names and types. `generated.rs` has every constant and field offset, and is committed so that a
//! build needs no PostgreSQL headers. `tests/headers.rs` checks both against the pinned headers, and regenerates the second:
//!
//! ```sh
//! UPDATE_BINDINGS=1 cargo test -p branchline-postgres-sys
//! ```

#![allow(unsafe_code, non_camel_case_types, non_snake_case, non_upper_case_globals, clippy::upper_case_acronyms)]

#[rustfmt::skip]
mod generated;

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::marker::PhantomData;

pub use self::generated::*;

/// A field of type `T` in the C structure `S`.
pub struct Field<S, T> {
    pub offset: usize,
    types: PhantomData<(*mut S, T)>,
}

impl<S, T: Copy> Field<S, T> {
    const fn new(offset: usize) -> Self {
        Self { offset, types: PhantomData }
    }

    /// # Safety
    /// `structure` points to a live `S`.
    pub unsafe fn read_value(self, structure: *const S) -> T {
        // SAFETY: the field has this type and offset.
        unsafe { structure.byte_add(self.offset).cast::<T>().read_volatile() }
    }

    /// # Safety
    /// `structure` points to a live `S` that the caller may change.
    pub unsafe fn write_value(self, structure: *mut S, value: T) {
        // SAFETY: the field has this type and offset.
        unsafe { structure.byte_add(self.offset).cast::<T>().write(value) }
    }
}

macro_rules! declare_postgres_interface {
    (
        integers { $($integer:ident = $representation:ty;)* }
        constants { $($constant:ident: $constant_type:ty;)* }
        expressions { $($expression:ident = $source:literal;)* }
        structures { $($structure:ident { $($field:ident: $field_type:ty),* })* }
        callbacks { $(fn $callback:ident($($input:ident: $input_type:ty),*) $(-> $output:ty)?;)* }
        variables { $($variable:ident: $variable_type:ty;)* }
        arrays { $($array:ident: $element:ty;)* }
        functions { $(fn $function:ident($($parameter:ident: $parameter_type:ty),*) $(-> $return_type:ty)?;)* }
        variadic_functions { $(fn $variadic:ident($format:ident: $format_type:ty) -> $variadic_type:ty;)* }
    ) => {
        $(pub type $integer = $representation;)*
        $(
            #[repr(C)]
            pub struct $structure([u8; 0]);
        )*
        $(pub type $callback = Option<unsafe extern "C" fn($($input: $input_type),*) $(-> $output)?>;)*
        unsafe extern "C" {
            $(pub static mut $variable: $variable_type;)*
            $(pub static $array: $element;)*
            $(pub fn $function($($parameter: $parameter_type),*) $(-> $return_type)?;)*
            $(pub fn $variadic($format: $format_type, ...) -> $variadic_type;)*
        }
    };
}

include!("declarations.rs");

/// It is returned by value, so it cannot be opaque.
#[repr(C)]
pub struct PrefetchBufferResult {
    /// Zero unless the page is in shared buffers.
    pub recent_buffer: c_int,
    initiated_io: bool,
}

const _: () = assert!(size_of::<PrefetchBufferResult>() == PREFETCH_RESULT_SIZE);
const _: () = assert!(std::mem::offset_of!(PrefetchBufferResult, recent_buffer) == RECENT_BUFFER_OFFSET);

/// Returns the field at `offset`, for a structure that is nested or has many variants.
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
