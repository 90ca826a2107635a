//! Compiles a C extension against the pinned PostgreSQL.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use branchline_runtime::{install_postgres, run_command};

/// Returns the path of the library, which has the source file's stem.
pub fn compile_server_library(source: &Path, output_directory: &Path) -> PathBuf {
    let include_directory = install_postgres().unwrap().get_prefix().join("include");
    let library = output_directory.join(source.file_name().unwrap()).with_extension("so");
    fs::write(output_directory.join("xlocale.h"), "#include <locale.h>\n").unwrap();
    let mut compiler = Command::new("cc");
    compiler.args(["-O1", "-fPIC", "-shared", "-D_GNU_SOURCE", "-o"]).arg(&library).arg(source);
    for directory in [output_directory, &include_directory.join("server"), &include_directory] {
        compiler.arg("-I").arg(directory);
    }
    run_command(&mut compiler).unwrap();
    library
}
