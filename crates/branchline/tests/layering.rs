//! The top-level modules of these crates import each other without a cycle.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

fn list_directory(path: &Path) -> impl Iterator<Item = PathBuf> {
    path.read_dir().unwrap().map(|entry| entry.unwrap().path())
}

fn read_module(path: &Path) -> String {
    if path.is_dir() {
        return list_directory(path).map(|child| read_module(&child)).collect();
    }
    std::fs::read_to_string(path).unwrap().lines().filter(|line| !line.trim_start().starts_with("//")).collect()
}

/// Returns the first segment of each path that starts at the crate's root.
fn list_imports(source: &str) -> BTreeSet<String> {
    let paths = source.split("crate::").skip(1).flat_map(|rest| match rest.strip_prefix('{') {
        Some(group) => group.split('}').next().unwrap().split(',').collect(),
        None => vec![rest],
    });
    let is_name_part = |character: &char| character.is_alphanumeric() || *character == '_';
    paths.map(|path| path.trim_start().chars().take_while(is_name_part).collect()).collect()
}

/// `known_import` is a module and one that it imports, which shows that the sources were parsed.
fn assert_no_import_cycle(crate_name: &str, known_import: [&str; 2]) {
    let mut imports: BTreeMap<_, _> =
        list_directory(&Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../{crate_name}/src")))
            .map(|path| (path.file_stem().unwrap().to_string_lossy().into_owned(), list_imports(&read_module(&path))))
            .collect();
    assert!(imports[known_import[0]].contains(known_import[1]));
    // A member of a cycle imports another member, and is imported by one.
    for _ in 0..imports.len() {
        let previous = imports.clone();
        imports.retain(|module, imported| {
            imported.retain(|other| other != module && previous.contains_key(other));
            !imported.is_empty() && previous.values().any(|others| others.contains(module))
        });
    }
    assert!(imports.is_empty(), "move the shared item to a lower module; these imports form a cycle: {imports:?}");
}

#[test]
fn controller_has_no_import_cycle() {
    assert_no_import_cycle("controller", ["restore", "controller"]);
}

#[test]
fn shim_has_no_import_cycle() {
    assert_no_import_cycle("shim", ["hooks", "commit"]);
}
