//! Checks the declared types against PostgreSQL's headers, and generates the constants and field offsets from them.

use std::ffi::{c_int, c_uint};
use std::fs;
use std::path::Path;
use std::process::Command;

use branchline_runtime::{install_postgres, run_command};
use tempfile::TempDir;

const HEADERS: &str = "postgres.h access/genam.h access/relscan.h access/table.h catalog/namespace.h catalog/pg_depend.h utils/inval.h \
    catalog/pg_attrdef.h catalog/pg_constraint.h catalog/pg_enum.h catalog/pg_inherits.h catalog/pg_language.h catalog/pg_namespace.h catalog/pg_proc.h commands/async.h commands/prepare.h commands/sequence.h \
    libpq/libpq.h parser/analyze.h parser/parse_type.h parser/parser.h replication/origin.h utils/builtins.h utils/snapmgr.h \
    utils/syscache.h utils/timeout.h postmaster/postmaster.h postmaster/walwriter.h replication/logicalworker.h \
    replication/slot.h replication/syncrep.h storage/proc.h utils/guc_hooks.h \
    catalog/pg_sequence.h jit/jit.h storage/lmgr.h utils/builtins.h utils/fmgrtab.h utils/syscache.h \
    access/xact.h access/xlog.h access/xlog_internal.h access/xloginsert.h \
    access/xlogrecovery.h catalog/pg_control.h executor/executor.h libpq/libpq-be.h miscadmin.h pgstat.h \
    storage/buf_internals.h storage/ipc.h storage/procarray.h tcop/pquery.h tcop/utility.h utils/guc_tables.h \
    catalog/dependency.h catalog/partition.h commands/dbcommands.h utils/lsyscache.h utils/pgstat_internal.h \
    catalog/objectaccess.h catalog/pg_authid.h catalog/pg_database.h catalog/pg_description.h catalog/pg_largeobject.h catalog/pg_largeobject_metadata.h \
    commands/vacuum.h common/hashfn.h utils/acl.h utils/fmgroids.h utils/rel.h \
    access/nbtree.h access/relation.h access/tableam.h access/visibilitymap.h commands/proclang.h executor/spi_priv.h \
    nodes/miscnodes.h nodes/nodeFuncs.h optimizer/planner.h partitioning/partdesc.h plpgsql.h storage/freespace.h utils/catcache.h \
    commands/extension.h libpq/auth.h libpq/scram.h libpq/pqsignal.h storage/standby.h access/parallel.h utils/partcache.h catalog/storage.h postmaster/bgwriter.h catalog/storage_xlog.h utils/relfilenumbermap.h \
    optimizer/plancat.h storage/sinval.h access/subtrans.h access/twophase.h access/nbtxlog.h";

/// Translates a Rust type such as `*mut *const c_char`. The empty string stands for no return type.
fn translate_type(rust_type: &str) -> String {
    let rust_type = rust_type.trim();
    if let Some(pointer) = rust_type.strip_prefix('*') {
        let (qualifier, target) = pointer.trim().split_once(char::is_whitespace).expect("a pointer has a target");
        return format!("{} {} *", translate_type(target), qualifier.replace("mut", ""));
    }
    let c_type = match rust_type {
        "" | "c_void" => "void",
        "c_char" => "char",
        "c_int" => "int",
        "c_uint" => "unsigned int",
        "u8" => "uint8",
        "u32" => "uint32",
        "u64" => "uint64",
        "i64" => "int64",
        "usize" => "size_t",
        "config_generic" => "struct config_generic",
        "config_real" => "struct config_real",
        "BufferAccessStrategyData" => "struct BufferAccessStrategyData",
        "ResourceOwnerData" => "struct ResourceOwnerData",
        "FunctionCallback" => "__typeof__(((PLpgSQL_plugin *) 0)->func_beg)",
        "PGSemaphoreData" => "struct PGSemaphoreData",
        "LWLockCallback" => "__typeof__(void (*)(LWLock *, LWLockMode, void *))",
        "RedoMethod" => "__typeof__(RmgrTable[0].rm_redo)",
        "FlushMethod" => "__typeof__(PqCommMethods->flush)",
        "PutMessageMethod" => "__typeof__(PqCommMethods->putmessage)",
        name => name,
    };
    c_type.to_owned()
}

fn compare_types(expression: &str, c_type: &str) -> String {
    format!("__builtin_types_compatible_p(__typeof__({expression}), {c_type})")
}

fn translate_signature(output: &str, inputs: &[&str]) -> String {
    let inputs: Vec<_> = inputs.iter().map(|input| translate_type(input)).collect();
    format!("{} (*)({})", translate_type(output), if inputs.is_empty() { "void".to_owned() } else { inputs.join(", ") })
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
        /// The name, the Rust type and the C expression of each constant.
        const CONSTANTS: &[(&str, &str, &str)] = &[
            $((stringify!($constant), stringify!($constant_type), stringify!($constant)),)*
            $((stringify!($expression), "usize", $source),)*
        ];
        const STRUCTURES: &[(&str, &[(&str, &str)])] =
            &[$((stringify!($structure), &[$((stringify!($field), stringify!($field_type))),*]),)*];

        /// Returns C expressions that are true if the declarations are right.
        fn list_conditions() -> Vec<String> {
            let locate_field = |structure, field: &str| format!("(({} *) 0)->{field}", translate_type(structure));
            let compare_function = |name, output, inputs| compare_types(&translate_type(name), &translate_signature(output, inputs));
            vec![
                $(format!("sizeof({}) == {}", stringify!($integer), size_of::<$representation>()),)*
                $($(compare_types(
                    &locate_field(stringify!($structure), stringify!($field)), &translate_type(stringify!($field_type))
                ),)*)*
                $(compare_function(stringify!($callback), stringify!($($output)?), &[$(stringify!($input_type)),*]),)*
                $(compare_types(stringify!($variable), &translate_type(stringify!($variable_type))),)*
                $(compare_types(concat!(stringify!($array), "[0]"), stringify!($element)),)*
                $(compare_function(
                    concat!("&", stringify!($function)), stringify!($($return_type)?), &[$(stringify!($parameter_type)),*]
                ),)*
                $(compare_function(
                    concat!("&", stringify!($variadic)), stringify!($variadic_type), &[stringify!($format_type), "..."]
                ),)*
            ]
        }
    };
}

include!("../src/declarations.rs");

/// Returns the directory of the file `output`, which `flags` make an object file or a program.
fn compile_with_headers(source: &str, flags: &[&str]) -> TempDir {
    let include_directory = install_postgres().unwrap().get_prefix().join("include");
    let directory = tempfile::tempdir().unwrap();
    // The pinned build was configured with a glibc that still had this header.
    fs::write(directory.path().join("xlocale.h"), "#include <locale.h>\n").unwrap();
    let includes: String = HEADERS.split_whitespace().map(|header| format!("#include \"{header}\"\n")).collect();
    fs::write(directory.path().join("source.c"), includes + source).unwrap();
    let mut compiler = Command::new("cc");
    compiler.current_dir(&directory).args(["-O2", "-D_GNU_SOURCE", "source.c", "-o", "output", "-I."]).args(flags);
    compiler.arg("-I").arg(include_directory.join("server")).arg("-I").arg(&include_directory);
    if let Err(error) = run_command(&mut compiler) {
        panic!("{error}");
    }
    directory
}

#[test]
fn declarations_match_the_server_headers() {
    let format_assertion = |condition: String| format!("_Static_assert({condition}, {condition:?});\n");
    compile_with_headers(&String::from_iter(list_conditions().into_iter().map(format_assertion)), &["-c"]);
}

fn generate_bindings() -> String {
    let print_text = |text: &str| format!("puts({text:?});\n");
    // PostgreSQL's headers redefine `printf`.
    let print_value = |line: String, value: &str| format!("__builtin_printf(\"{line}\\n\", (long long) ({value}));\n");
    let mut body = print_text(
        "// @generated by tests/headers.rs from `declarations.rs` and PostgreSQL's headers.\n\nuse super::*;\n",
    );
    for (name, rust_type, expression) in CONSTANTS {
        body += &print_value(format!("pub const {name}: {rust_type} = %lld;"), expression);
    }
    for (structure, fields) in STRUCTURES.iter().filter(|(_, fields)| !fields.is_empty()) {
        body += &print_text(&format!("\nimpl {structure} {{"));
        for (field, rust_type) in *fields {
            let offset = format!("offsetof({}, {field})", translate_type(structure));
            body +=
                &print_value(format!("    pub const {field}: Field<Self, {rust_type}> = Field::new(%lld);"), &offset);
        }
        body += &print_text("}");
    }
    let directory = compile_with_headers(&format!("int main(void) {{\n{body}}}\n"), &[]);
    let output = Command::new(directory.path().join("output")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn generated_values_match_the_server_headers() {
    let (path, expected) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("src/generated.rs"), generate_bindings());
    if std::env::var_os("UPDATE_BINDINGS").is_some() {
        fs::write(&path, &expected).unwrap();
    }
    assert!(
        fs::read_to_string(&path).unwrap() == expected,
        "{path:?} is outdated; src/lib.rs says how to regenerate it"
    );
}
