//! Rust declarations generated from `declarations.rs`. They keep PostgreSQL's names.

#![allow(unsafe_code, non_camel_case_types, non_snake_case, non_upper_case_globals, clippy::upper_case_acronyms)]

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::marker::PhantomData;

/// A field of type `T` in the C structure `S`.
pub struct Field<S, T> {
    pub offset: usize,
    pub types: PhantomData<(*mut S, T)>,
}

impl<S, T: Copy> Field<S, T> {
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
        constants { $($constant:ident: $constant_type:ty = $value:expr;)* }
        expressions { $($expression:ident = $result:literal => $source:literal;)* }
        structures { $($structure:ident { $($field:ident: $field_type:ty = $offset:literal),* })* }
        callbacks { $(fn $callback:ident($($input:ident: $input_type:ty),*) $(-> $output:ty)?;)* }
        variables { $($variable:ident: $variable_type:ty;)* }
        arrays { $($array:ident: $element:ty;)* }
        functions { $(fn $function:ident($($parameter:ident: $parameter_type:ty),*) $(-> $return_type:ty)?;)* }
        variadic_functions { $(fn $variadic:ident($format:ident: $format_type:ty) -> $variadic_type:ty;)* }
    ) => {
        $(pub type $integer = $representation;)*
        $(pub const $constant: $constant_type = $value;)*
        $(pub const $expression: usize = $result;)*
        $(
            #[repr(C)]
            pub struct $structure([u8; 0]);

            impl $structure {
                $(pub const $field: Field<Self, $field_type> = Field { offset: $offset, types: PhantomData };)*
            }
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
pub(crate) use declare_postgres_interface;

include!("declarations.rs");
