//! Attachment of the postmaster to its agent. Every other process inherits the result through `fork`.

#![allow(unsafe_code)]

use std::env;
use std::ffi::{c_int, c_ulong};

use branchline_compute_shared::{DESCRIPTORS_VARIABLE, ENFORCED_SETTINGS};
use branchline_types::{Error, PAGE_SIZE, Result};

use crate::errors::{FEATURE_NOT_SUPPORTED, raise_error};
use crate::postgres::{borrow_text, get_setting, sys};
use crate::server::open_server;

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = initialize_library;

extern "C" fn initialize_library() {
    // SAFETY: `main` has not started, so there is one thread, and no other library has set the hook.
    unsafe {
        // A program that PostgreSQL runs, such as the shell of COPY PROGRAM, could not load this library.
        env::remove_var("LD_PRELOAD");
        sys::shmem_request_hook = Some(attach_postmaster);
    }
}

/// Runs after `shared_preload_libraries` are loaded, so the shim's hooks come before theirs.
extern "C" fn attach_postmaster() {
    // The gateway's tests use servers with ordinary local files. An agent always passes descriptors.
    let has_agent = !env::var(DESCRIPTORS_VARIABLE).is_ok_and(|numbers| numbers == "none");
    let attachment = if has_agent { check_configuration().and_then(|()| open_server()) } else { Ok(()) };
    if let Err(error) = attachment.and_then(|()| crate::hooks::install_hooks()) {
        raise_error(sys::FATAL, FEATURE_NOT_SUPPORTED, format!("Branchline cannot run this server: {error}"));
    }
}

/// Each child of the postmaster asks for a signal at the postmaster's death, and gets SIGKILL instead. It would not act
/// on PostgreSQL's own signal while it is stopped, or waits for a lightweight lock that a killed process held.
///
/// `prctl` is variadic, and the supported ABIs pass its arguments like these parameters.
#[unsafe(no_mangle)]
unsafe extern "C" fn prctl(option: c_int, second: c_ulong, third: c_ulong, fourth: c_ulong, fifth: c_ulong) -> c_int {
    let second = if option == libc::PR_SET_PDEATHSIG && second != 0 { libc::SIGKILL as c_ulong } else { second };
    // SAFETY: the arguments are the caller's, apart from a signal number.
    unsafe { libc::syscall(libc::SYS_prctl, option, second, third, fourth, fifth) as c_int }
}

/// Each child of the postmaster calls it to lead a process group. A session would also get a CPU share of its own from
/// the kernel's autogroups, on which the agent's nice values have no effect.
#[unsafe(no_mangle)]
extern "C" fn setsid() -> libc::pid_t {
    // SAFETY: neither call takes a pointer.
    unsafe { if libc::setpgid(0, 0) == 0 { libc::getpid() } else { -1 } }
}

fn check_configuration() -> Result<()> {
    let version = get_setting("server_version_num");
    if !version.starts_with("18") {
        return Err(Error::refused(format!("server_version_num is {version}, expected a PostgreSQL 18 release")));
    }
    let segment_blocks = branchline_postgres_format::BLOCKS_PER_SEGMENT_FILE.to_string();
    let page_size = PAGE_SIZE.to_string();
    let format_settings = [
        ("block_size", &*page_size),
        ("wal_block_size", &page_size),
        ("segment_size", &segment_blocks),
        ("data_checksums", "off"),
    ];
    for (name, expected) in ENFORCED_SETTINGS.iter().chain(&format_settings) {
        let value = get_setting(name);
        if value != *expected {
            return Err(Error::refused(format!("{name} is {value:?}, expected {expected:?}")));
        }
    }
    if get_setting("wal_level") == "minimal" {
        return Err(Error::refused("wal_level is \"minimal\", which leaves changes out of the WAL"));
    }
    for id in sys::RM_MIN_CUSTOM_ID..=sys::RM_MAX_CUSTOM_ID {
        // SAFETY: the table has an entry for each ID, whose name is null or static.
        let name = unsafe {
            borrow_text(
                sys::RmgrData::rm_name.read_value((&raw const sys::RmgrTable).byte_add(id * sys::RMGR_DATA_SIZE)),
            )
        };
        if !name.is_empty() {
            let name = name.escape_ascii();
            return Err(Error::refused(format!("page servers cannot replay the custom resource manager \"{name}\"")));
        }
    }
    Ok(())
}
