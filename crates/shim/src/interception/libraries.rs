//! Interception of the calls that extension libraries make to PostgreSQL.
//!
//! The executable's symbols take precedence over a preloaded library's, so the shim cannot export replacements.
//! PostgreSQL loads a library with `RTLD_NOW`, so each import is a word of its data that holds the function's address.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::{io, ptr, slice};

use super::{Interception, MEMORY_PAGE_BYTES, change_read_only_data};

/// The executable or a shared library.
pub struct LoadedObject {
    pub base_address: usize,
    path: *const c_char,
    /// The initialized data, which includes the imports.
    data_ranges: Vec<Range<usize>>,
    /// The part of the data that the dynamic linker has made read-only.
    read_only_range: Range<usize>,
}

/// The executable is the first.
pub fn list_loaded_objects() -> Vec<LoadedObject> {
    unsafe extern "C" fn append_object(info: *mut libc::dl_phdr_info, _: usize, objects: *mut c_void) -> c_int {
        // SAFETY: the dynamic linker passes an object's description, and the vector below.
        let (info, objects) = unsafe { (&*info, &mut *objects.cast::<Vec<LoadedObject>>()) };
        // SAFETY: the object has `dlpi_phnum` program headers.
        let headers = unsafe { slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into()) };
        let base_address = info.dlpi_addr as usize;
        let mut object =
            LoadedObject { base_address, path: info.dlpi_name, data_ranges: Vec::new(), read_only_range: 0..0 };
        let round_down = |address: usize| address - address % MEMORY_PAGE_BYTES;
        for header in headers {
            let start = base_address.wrapping_add(header.p_vaddr as usize);
            match header.p_type {
                libc::PT_LOAD if header.p_flags & libc::PF_W != 0 => {
                    object.data_ranges.push(start..start + header.p_filesz as usize)
                }
                libc::PT_GNU_RELRO => {
                    object.read_only_range = round_down(start)..round_down(start + header.p_memsz as usize)
                }
                _ => {}
            }
        }
        objects.push(object);
        0
    }

    let mut objects = Vec::new();
    // SAFETY: the callback expects this vector.
    unsafe { libc::dl_iterate_phdr(Some(append_object), (&raw mut objects).cast()) };
    objects
}

fn find_symbol(symbol: &CStr) -> usize {
    // SAFETY: the name is a C string.
    let address = unsafe { libc::dlsym(libc::RTLD_DEFAULT, symbol.as_ptr()) };
    assert!(!address.is_null(), "PostgreSQL does not export {symbol:?}");
    address.expose_provenance()
}

impl LoadedObject {
    pub fn is_extension(&self) -> bool {
        // SAFETY: the path is a C string, which is empty for the executable. `RTLD_NOLOAD` runs no code.
        unsafe {
            let handle = libc::dlopen(self.path, libc::RTLD_LAZY | libc::RTLD_NOLOAD);
            if handle.is_null() {
                return false;
            }
            // The first global definition is the shim's own.
            let address = libc::dlsym(handle, c"Pg_magic_func".as_ptr()).addr();
            let is_extension = address != 0 && address != find_symbol(c"Pg_magic_func");
            libc::dlclose(handle);
            is_extension
        }
    }

    /// Yields the address of each word that points to `function_address`.
    fn find_pointers(&self, function_address: usize) -> impl Iterator<Item = usize> {
        const WORD_BYTES: usize = size_of::<usize>();
        let words = self.data_ranges.iter().flat_map(|range| range.start.div_ceil(WORD_BYTES)..range.end / WORD_BYTES);
        words.map(|index| index * WORD_BYTES).filter(move |address| {
            // SAFETY: the word is aligned and mapped, as PostgreSQL never unloads a library.
            unsafe { ptr::with_exposed_provenance::<usize>(*address).read_volatile() == function_address }
        })
    }

    pub fn has_import(&self, symbol: &CStr) -> bool {
        self.find_pointers(find_symbol(symbol)).next().is_some()
    }

    /// The object already has the wrappers of `installed`. A new wrapper of the same function calls the installed one.
    pub fn intercept_imports(
        &self,
        interceptions: &'static [Interception],
        installed: &[Interception],
    ) -> io::Result<()> {
        let mut replacements = Vec::new();
        for interception in interceptions {
            let inner = installed.iter().find(|inner| inner.symbol == interception.symbol);
            let function_address =
                inner.map_or_else(|| find_symbol(interception.symbol), |inner| inner.wrapper as usize);
            interception.original_address.store(function_address, Relaxed);
            replacements.extend(self.find_pointers(function_address).map(|address| (address, interception)));
        }
        if replacements.is_empty() { Ok(()) } else { self.install_wrappers(&replacements) }
    }

    /// Each address in `replacements` is that of a pointer in this object to the intercepted function.
    pub(super) fn install_wrappers(&self, replacements: &[(usize, &Interception)]) -> io::Result<()> {
        // SAFETY: a wrapper accepts the arguments of its function. The data outside `read_only_range` is writable.
        unsafe {
            change_read_only_data(self.read_only_range.clone(), || {
                for (address, interception) in replacements {
                    assert!(self.data_ranges.iter().any(|range| range.contains(address)), "{address:#x} is not data");
                    ptr::with_exposed_provenance_mut::<super::Function>(*address).write_volatile(interception.wrapper);
                }
            })
        }
    }
}
