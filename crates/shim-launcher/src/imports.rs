//! The allowlist of the libc functions that a PostgreSQL build may import.

use std::collections::{BTreeSet, HashSet};
use std::fs::File;
use std::path::Path;

use branchline_types::{Error, Result, ResultExt};
use object::read::elf::ElfFile64;
use object::{Endianness, Object, ReadCache};

use crate::LIBRARY;

/// Names without the decorations that `strip_decorations` removes.
const HARMLESS_FUNCTIONS: &str = include_str!("harmless_imports.txt");

/// Maps the spellings of different glibc versions and compiler flags, such as `__isoc23_strtol`, to one name.
fn strip_decorations(name: &str) -> &str {
    let name = name.trim_start_matches('_');
    let name = ["isoc99_", "isoc23_"].iter().find_map(|prefix| name.strip_prefix(prefix)).unwrap_or(name);
    ["_chk", "_l", "64"].iter().fold(name, |name, suffix| name.strip_suffix(suffix).unwrap_or(name))
}

fn is_glibc(library: &[u8]) -> bool {
    ["libc.so", "libpthread.so", "librt.so", "libdl.so"].iter().any(|name| library.starts_with(name.as_bytes()))
}

fn list_unknown_functions<'a>(imports: impl Iterator<Item = &'a [u8]>) -> BTreeSet<String> {
    let shim = ElfFile64::<Endianness>::parse(LIBRARY).expect("the shim is an ELF file");
    let exports = shim.exports().expect("the shim has exports").flatten();
    let replaced: HashSet<_> = exports.filter_map(|export| export.into_name().into_name()).collect();
    let harmless: HashSet<_> =
        HARMLESS_FUNCTIONS.lines().filter(|line| !line.starts_with('#')).flat_map(str::split_whitespace).collect();
    (imports.filter(|name| !replaced.contains(*name)).map(|name| name.escape_ascii().to_string()))
        .filter(|name| !harmless.contains(strip_decorations(name)))
        .collect()
}

/// Refuses a `postgres` program that might access a file's contents without the shim's knowledge.
pub fn check_imports(postgres_program: &Path) -> Result<()> {
    let path = postgres_program.display();
    let contents = ReadCache::new(File::open(postgres_program).add_context(|| format!("opening {path}"))?);
    let imports = ElfFile64::<Endianness, _>::parse(&contents)
        .and_then(|program| program.imports()?.collect::<object::Result<Vec<_>>>())
        .map_err(|error| Error::refused(format!("{path} is not a 64-bit ELF program: {error}")))?;
    let mut libc_imports = imports.iter().filter(|import| is_glibc(import.library())).peekable();
    if libc_imports.peek().is_none() {
        return Err(Error::refused(format!("{path} is not dynamically linked to glibc, so it cannot load the shim")));
    }
    let unknown_functions = list_unknown_functions(libc_imports.filter_map(|import| import.name().into_name()));
    if unknown_functions.is_empty() {
        return Ok(());
    }
    let names = Vec::from_iter(unknown_functions).join(", ");
    Err(Error::refused(format!("{path} imports functions that could bypass Branchline's storage: {names}")))
}

#[cfg(test)]
mod tests {
    use branchline_runtime::{install_postgres, install_previous_postgres};
    use branchline_types::ErrorKind;

    use super::*;

    #[test]
    fn pinned_releases_are_accepted() {
        for installation in [install_postgres(), install_previous_postgres()] {
            check_imports(&installation.unwrap().get_program_path("postgres")).unwrap();
        }
    }

    #[test]
    fn file_functions_that_the_shim_does_not_replace_are_refused() {
        let imports = ["pread64", "__isoc23_strtol", "__open_2", "openat", "preadv2", "sendfile64", "writev"];
        let unknown_functions = list_unknown_functions(imports.iter().map(|name| name.as_bytes()));
        assert_eq!(Vec::from_iter(unknown_functions), imports[2..]);
    }

    #[test]
    fn file_that_is_not_a_program_is_refused() {
        let manifest = Path::new(env!("CARGO_MANIFEST_DIR")).join("Cargo.toml");
        assert_eq!(check_imports(&manifest).unwrap_err().kind, ErrorKind::Refused);
    }
}
