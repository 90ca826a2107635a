//! Wrappers around PostgreSQL functions for which it has no hook.
//!
//! A wrapper takes the place of the function's address in a table: [`builtins`] in the table of SQL functions, and
//! [`libraries`] in an extension's imports. No machine code changes, so PostgreSQL's direct calls are unaffected.

#![allow(unsafe_code)]

pub mod builtins;
pub mod libraries;

use std::ffi::CStr;
use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

const MEMORY_PAGE_BYTES: usize = 4096;

/// The supported ABI passes up to six integers or pointers in registers, and a callee ignores those that it lacks.
pub type Function = unsafe extern "C" fn(usize, usize, usize, usize, usize, usize) -> usize;

pub struct Interception {
    pub symbol: &'static CStr,
    /// Set before `wrapper` becomes reachable.
    pub original_address: &'static AtomicUsize,
    pub wrapper: Function,
}

/// One call of an intercepted function.
#[derive(Clone, Copy)]
pub struct Call {
    pub function_name: &'static str,
    /// Only the low bits of an argument that is narrower than a word are defined.
    pub arguments: [usize; 6],
    pub original_address: &'static AtomicUsize,
}

impl Call {
    pub fn run_original(self) -> usize {
        let [first, second, third, fourth, fifth, sixth] = self.arguments;
        // SAFETY: the address is that of the intercepted function, and the arguments are its caller's.
        unsafe {
            let original = std::mem::transmute::<usize, Function>(self.original_address.load(Relaxed));
            original(first, second, third, fourth, fifth, sixth)
        }
    }
}

/// Builds a `&[Interception]` from lists of C function names, each after its handler of type `fn(Call) -> usize`.
macro_rules! define_interceptions {
    ($($handler:path => [$($name:ident),+ $(,)?]),+ $(,)?) => {&[$($({
        static ORIGINAL_ADDRESS: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);
        extern "C" fn handle_call(
            first: usize, second: usize, third: usize, fourth: usize, fifth: usize, sixth: usize,
        ) -> usize {
            $handler($crate::interception::Call {
                function_name: stringify!($name),
                arguments: [first, second, third, fourth, fifth, sixth],
                original_address: &ORIGINAL_ADDRESS,
            })
        }
        let symbol = $crate::interception::parse_symbol(concat!(stringify!($name), "\0"));
        $crate::interception::Interception { symbol, original_address: &ORIGINAL_ADDRESS, wrapper: handle_call }
    }),+),+]};
}
pub(crate) use define_interceptions;

/// Like [`define_interceptions`], for handlers of type `fn(&Call)` that only check a call. The wrapper then jumps to the
/// function, which may therefore have further arguments on the stack. `Call::arguments` are those in registers.
macro_rules! define_checks {
    ($($handler:path => [$($name:ident),+ $(,)?]),+ $(,)?) => {&[$($({
        static ORIGINAL_ADDRESS: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);
        extern "C" fn check_call(arguments: &[usize; 6]) -> usize {
            let (function_name, original_address) = (stringify!($name), &ORIGINAL_ADDRESS);
            $handler(&$crate::interception::Call { function_name, arguments: *arguments, original_address });
            original_address.load(std::sync::atomic::Ordering::Relaxed)
        }
        #[unsafe(naked)]
        extern "C" fn handle_call(_: usize, _: usize, _: usize, _: usize, _: usize, _: usize) -> usize {
            std::arch::naked_asm!(
                "push r9; push r8; push rcx; push rdx; push rsi; push rdi",
                "mov rdi, rsp",
                // The stack must be 16-byte aligned at a call.
                "sub rsp, 8",
                "call {check_call}",
                "add rsp, 8",
                "pop rdi; pop rsi; pop rdx; pop rcx; pop r8; pop r9",
                "jmp rax",
                check_call = sym check_call,
            )
        }
        let symbol = $crate::interception::parse_symbol(concat!(stringify!($name), "\0"));
        $crate::interception::Interception { symbol, original_address: &ORIGINAL_ADDRESS, wrapper: handle_call }
    }),+),+]};
}
pub(crate) use define_checks;

pub const fn parse_symbol(name: &'static str) -> &'static CStr {
    let Ok(symbol) = CStr::from_bytes_with_nul(name.as_bytes()) else { panic!("a name ends with its only NUL") };
    symbol
}

/// Replaces a function in an access method's table.
///
/// # Safety
/// `address` is that of a pointer to the intercepted function, in a memory page that holds only read-only data.
pub unsafe fn intercept_method(address: usize, interception: &Interception) -> io::Result<()> {
    let entry = std::ptr::with_exposed_provenance_mut::<usize>(address);
    // SAFETY: the caller guarantees it.
    unsafe {
        interception.original_address.store(entry.read(), Relaxed);
        change_read_only_data(address..address + size_of::<usize>(), || {
            entry.write_volatile(interception.wrapper as usize)
        })
    }
}

/// Runs `change` while `addresses` are writable.
///
/// # Safety
/// The memory pages of `addresses` hold only read-only data.
unsafe fn change_read_only_data(addresses: Range<usize>, change: impl FnOnce()) -> io::Result<()> {
    let start = addresses.start - addresses.start % MEMORY_PAGE_BYTES;
    let set_protection = |protection| {
        // SAFETY: the pages stay readable.
        match unsafe { libc::mprotect(std::ptr::with_exposed_provenance_mut(start), addresses.end - start, protection) }
        {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    };
    set_protection(libc::PROT_READ | libc::PROT_WRITE)?;
    change();
    set_protection(libc::PROT_READ)
}
