//! Builds the shim for embedding. Stable Cargo cannot depend on another package's cdylib, so this runs Cargo again.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

/// The shim and the workspace packages that it depends on.
const SOURCE_PACKAGES: [&str; 11] = [
    "shim",
    "keyed-hash",
    "session-protocol",
    "socket-loan",
    "compute-shared",
    "page-protocol",
    "postgres-format",
    "postgres-sys",
    "redo",
    "wire",
    "types",
];

fn main() {
    let get_variable = |name| env::var(name).unwrap_or_else(|error| panic!("Cargo sets {name}: {error}"));
    let workspace = Path::new(&get_variable("CARGO_MANIFEST_DIR")).join("../..");
    let target = get_variable("TARGET");
    // The outer build locks its own target directory. This one is beside the outer profile's `build` directory, so
    // that checks, tests and builds share it.
    let output_directory = PathBuf::from(get_variable("OUT_DIR"));
    let target_directory = output_directory.ancestors().nth(3).expect("OUT_DIR is in a target directory").join("shim");
    let status = Command::new(get_variable("CARGO"))
        .current_dir(&workspace)
        .args(["build", "--package", "branchline-shim", "--profile", "shim", "--target", &target, "--target-dir"])
        .arg(&target_directory)
        .env_remove("RUSTC_WORKSPACE_WRAPPER")
        .status()
        .expect("running Cargo");
    assert!(status.success(), "building the shim failed: {status}");

    let library = target_directory.join(target).join("shim/libbranchline_shim.so");
    println!("cargo::rustc-env=SHIM_LIBRARY_PATH={}", library.display());
    println!("cargo::rerun-if-changed={}", workspace.join("Cargo.lock").display());
    for package in SOURCE_PACKAGES {
        println!("cargo::rerun-if-changed={}", workspace.join("crates").join(package).display());
    }
}
