//! The symbols that replace libc's. Each has libc's contract, which is also its safety requirement.
//!
//! `branchline-shim-launcher` refuses a PostgreSQL build that imports any other function that reaches file contents.

#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int, c_long, c_uint, c_void};
use std::io::{IoSlice, IoSliceMut};
use std::os::fd::{AsRawFd, BorrowedFd, IntoRawFd};
use std::{ptr, slice};

use branchline_compute_shared::MappingFile;
use libc::{AT_FDCWD, iovec, off_t, syscall};
use rustix::fs::{self, Mode, OFlags, SeekFrom};
use rustix::io::Errno;
use rustix::net::SendFlags;

use super::descriptors::{Descriptor, get_descriptor, remove_descriptor};
use super::dynamic_memory::DynamicSegment;
use super::paths::{self, DataPath};
use super::{CallResult, slot_files, wal, wal_directory};
use crate::lease::check_lease;
use crate::postgres::{borrow_text, find_client_socket, read_global, sys};
use crate::replica::admission::{admit_input, expire_read_index, observe_sleep, publish_replay_progress};
use crate::server::{find_server, get_server};
use crate::socket_loan::{observe_wait_set, use_borrower};
use crate::wal_sender::skipped_timelines;
use crate::{early_release, pipeline};

/// Exports each body under each of its names. A body evaluates to a system call's result.
macro_rules! export_functions {
    ($(fn [$($name:ident),+] $parameters:tt -> $output:ty $body:block)*) => {$($(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name $parameters -> $output {
            // SAFETY: the caller follows libc's contract, so its pointers and descriptors are valid during the call.
            let result: c_long = unsafe { $body };
            result as $output
        }
    )+)*};
}

fn convert_result(result: CallResult<usize>) -> c_long {
    result.map(|value| value as c_long).unwrap_or_else(|error| {
        let errno = super::convert_error(error).raw_os_error();
        // SAFETY: the location belongs to this thread.
        unsafe { *libc::__errno_location() = errno };
        -1
    })
}

/// Makes the system call unless its preparation failed.
fn continue_call(preparation: CallResult<()>, call: impl FnOnce() -> c_long) -> c_long {
    preparation.map_or_else(|error| convert_result(Err(error)), |()| call())
}

/// `posix_fallocate` and `posix_fadvise` return the error number.
fn convert_to_errno(result: c_long) -> c_long {
    if result == 0 { 0 } else { std::io::Error::last_os_error().raw_os_error().unwrap_or(libc::EIO).into() }
}

unsafe fn parse_data_path<'a>(path: *const c_char) -> Option<DataPath<'a>> {
    find_server().filter(|_| !path.is_null())?;
    // SAFETY: both are C strings, and `DataDir` is set before the postmaster attaches.
    unsafe { DataPath::parse(CStr::from_ptr(path), borrow_text(read_global!(DataDir))) }
}

unsafe fn call_with_located_path(path: *const c_char, call: impl FnOnce(*const c_char) -> c_long) -> c_long {
    // SAFETY: the caller passes null or a C string.
    match unsafe { parse_data_path(path) }.map(paths::locate_file) {
        Some(Ok(located_path)) => call(located_path.as_ptr()),
        Some(Err(error)) => convert_result(Err(error)),
        None => call(path),
    }
}

unsafe fn borrow_buffers<'a>(vectors: *const iovec, count: c_int) -> Vec<IoSliceMut<'a>> {
    // SAFETY: the caller passes `count` vectors of writable memory.
    unsafe {
        let borrow_buffer =
            |vector: &iovec| IoSliceMut::new(slice::from_raw_parts_mut(vector.iov_base.cast(), vector.iov_len));
        slice::from_raw_parts(vectors, count as usize).iter().map(borrow_buffer).collect()
    }
}

/// Runs `call`, which truncates `path` to `new_size` or removes it, and updates the checksums of a local file.
unsafe fn shrink_file(path: *const c_char, new_size: u64, call: impl FnOnce() -> c_long) -> c_long {
    // SAFETY: the caller passes null or a C string.
    let Some((file, size)) = unsafe { parse_data_path(path) }.and_then(paths::find_local_file) else { return call() };
    convert_result(get_server().shrink_local_file(file, new_size..size, || check_result(call())).map(|()| 0))
}

/// `result` is that of a system call that returns zero on success.
fn check_result(result: c_long) -> Result<(), Errno> {
    match convert_to_errno(result) {
        0 => Ok(()),
        errno => Err(Errno::from_raw_os_error(errno as c_int)),
    }
}

unsafe fn remove_file(path: *const c_char) -> c_long {
    // SAFETY: the caller passes null or a C string.
    unsafe {
        let call = || syscall(libc::SYS_unlinkat, AT_FDCWD, path, 0);
        let relative_path = parse_data_path(path).map_or("", |path| path.relative);
        if let Some(segment) = DynamicSegment::parse(relative_path) {
            convert_result(segment.remove_contents().map(|()| 0).map_err(Into::into))
        } else if let Some(mapping) = MappingFile::parse(relative_path) {
            convert_result(get_server().remove_mapping(mapping, || check_result(call())).map(|()| 0))
        } else {
            shrink_file(path, 0, call)
        }
    }
}

/// Runs a positioned transfer at the file's cursor.
fn transfer_at_cursor(file: BorrowedFd, transfer: impl FnOnce(u64) -> CallResult<usize>) -> CallResult<usize> {
    let byte_count = transfer(fs::tell(file)?)?;
    fs::seek(file, SeekFrom::Current(byte_count as i64))?;
    Ok(byte_count)
}

/// Must precede a change of the file `path`.
unsafe fn announce_file_change(path: *const c_char) -> CallResult<()> {
    // SAFETY: the caller passes null or a C string.
    let is_internal = unsafe {
        parse_data_path(path).is_some()
            || [&b"/dev/"[..], b"/proc/"].iter().any(|root| borrow_text(path).starts_with(root))
    };
    if is_internal || crate::session_state::announce_external_effect() { Ok(()) } else { Err(Errno::TIMEDOUT.into()) }
}

/// A WAL write that the shim cannot capture must not succeed.
fn refuse_wal_write() -> c_long {
    convert_result(Err(Errno::OPNOTSUPP.into()))
}

unsafe fn sync_file(descriptor: c_int, call_number: c_long) -> c_long {
    match get_descriptor(descriptor) {
        Some(Descriptor::Wal(_)) => convert_result(pipeline::finish_flush().map(|()| 0).map_err(Into::into)),
        Some(Descriptor::RewriteMapping(mapping)) => {
            convert_result(slot_files::log_mapping(mapping, descriptor).map(|()| 0).map_err(Into::into))
        }
        Some(_) => 0,
        // The postmaster's lock file is the only one that it syncs before it attaches.
        None if find_server().is_none() => 0,
        // A promotion syncs several files of the disposable data directory, inside the pause of a swap.
        None if read_global!(MyBackendType) == sys::B_STARTUP => 0,
        // SAFETY: the call takes no pointer.
        None => unsafe { syscall(call_number, descriptor) },
    }
}

fn send_to_client(socket: c_int, bytes: &[u8]) -> rustix::io::Result<usize> {
    // An exiting backend sets its socket to -1, and a SIGQUIT handler can still send a warning.
    if socket < 0 || !crate::release::may_send(socket) {
        return Err(Errno::PIPE);
    }
    crate::wal_sender::commit_partial_record(socket);
    crate::slots::save_first_position();
    // SAFETY: PostgreSQL never closes the socket, and passes no flags.
    let send_directly = || rustix::net::send(unsafe { BorrowedFd::borrow_raw(socket) }, bytes, SendFlags::empty());
    let result = use_borrower(socket, |borrower| borrower.send_responses(bytes)).unwrap_or_else(send_directly);
    crate::replica::blocked_output::check_send_result(result)
}

export_functions! {
    fn [fopen, fopen64](path: *const c_char, mode: *const c_char) -> *mut libc::FILE {
        if parse_data_path(path).is_some_and(paths::is_corrupt_cache_file) {
            convert_result(Err(Errno::NOENT.into()));
            return ptr::null_mut();
        }
        // PostgreSQL skips an `ALTER SYSTEM` file that it cannot open. After a syntax error, it keeps all settings.
        if parse_data_path(path).is_some_and(paths::is_corrupt_configuration) && CStr::from_ptr(mode) == c"r" {
            let text = "this file does_not_match_its_checksum\n";
            return libc::fmemopen(text.as_ptr().cast_mut().cast(), text.len(), mode);
        }
        match parse_data_path(path).map_or(Ok(None), |path| skipped_timelines::substitute_history(path.relative)) {
            Ok(None) => {}
            Ok(Some(contents)) => return crate::allowed_extensions::open_memory_stream(&contents),
            Err(error) => {
                convert_result(Err(error.into()));
                return ptr::null_mut();
            }
        }
        let is_writing = borrow_text(mode).iter().any(|letter| b"wa+".contains(letter));
        if is_writing && continue_call(announce_file_change(path), || 0) < 0 {
            return ptr::null_mut();
        }
        crate::allowed_extensions::open_stream(path, mode) as c_long
    }
    // `open` is variadic, and the supported ABIs pass its mode like a third parameter.
    fn [open, open64] (path: *const c_char, flags: c_int, mode: c_uint) -> c_int {
        match parse_data_path(path) {
            Some(path) => {
                let file = paths::open_file(path, OFlags::from_bits_retain(flags as u32), Mode::from_raw_mode(mode));
                convert_result(file.map(|file| file.into_raw_fd() as usize))
            }
            None => {
                let is_writing = flags & (libc::O_ACCMODE | libc::O_CREAT) != libc::O_RDONLY;
                let announcement = if is_writing { announce_file_change(path) } else { Ok(()) };
                let descriptor = continue_call(announcement, || syscall(libc::SYS_openat, AT_FDCWD, path, flags, mode));
                remove_descriptor(descriptor as c_int);
                descriptor
            }
        }
    }

    fn [close] (descriptor: c_int) -> c_int {
        remove_descriptor(descriptor);
        crate::scheduled_jobs::unmark_socket(descriptor);
        syscall(libc::SYS_close, descriptor)
    }

    fn [read] (descriptor: c_int, buffer: *mut c_void, count: usize) -> isize {
        match get_descriptor(descriptor) {
            Some(Descriptor::Relation(relation)) => {
                let file = BorrowedFd::borrow_raw(descriptor);
                let buffers = &mut [IoSliceMut::new(slice::from_raw_parts_mut(buffer.cast(), count))];
                convert_result(transfer_at_cursor(file, |offset| relation.read_copy_source(file, buffers, offset)))
            }
            Some(Descriptor::Local(local_file)) => {
                let file = BorrowedFd::borrow_raw(descriptor);
                let buffers = &mut [IoSliceMut::new(slice::from_raw_parts_mut(buffer.cast(), count))];
                convert_result(transfer_at_cursor(file, |offset| get_server().read_local_pages(local_file, file, buffers, offset)))
            }
            Some(Descriptor::Temporary(local_file)) => {
                let (file, buffer) = (BorrowedFd::borrow_raw(descriptor), slice::from_raw_parts_mut(buffer.cast(), count));
                convert_result(transfer_at_cursor(file, |offset| get_server().read_local_bytes(local_file, file, buffer, offset)))
            }
            _ => syscall(libc::SYS_read, descriptor, buffer, count),
        }
    }

    fn [__read_chk] (descriptor: c_int, buffer: *mut c_void, count: usize, capacity: usize) -> isize {
        assert!(count <= capacity, "count={count} exceeds the buffer's capacity={capacity}");
        read(descriptor, buffer, count) as c_long
    }

    fn [pread, pread64] (descriptor: c_int, buffer: *mut c_void, count: usize, offset: off_t) -> isize {
        publish_replay_progress();
        match get_descriptor(descriptor) {
            Some(Descriptor::Relation(_) | Descriptor::Local(_) | Descriptor::Temporary(_)) => {
                preadv(descriptor, &iovec { iov_base: buffer, iov_len: count }, 1, offset) as c_long
            }
            _ => syscall(libc::SYS_pread64, descriptor, buffer, count, offset),
        }
    }

    fn [__pread_chk, __pread64_chk] (descriptor: c_int, buffer: *mut c_void, count: usize, offset: off_t, capacity: usize) -> isize {
        assert!(count <= capacity, "count={count} exceeds the buffer's capacity={capacity}");
        pread(descriptor, buffer, count, offset) as c_long
    }

    fn [preadv, preadv64] (descriptor: c_int, vectors: *const iovec, count: c_int, offset: off_t) -> isize {
        match get_descriptor(descriptor) {
            Some(Descriptor::Relation(relation)) => {
                let mut buffers = borrow_buffers(vectors, count);
                convert_result(relation.read_pages(BorrowedFd::borrow_raw(descriptor), &mut buffers, offset as u64))
            }
            Some(Descriptor::Local(local_file)) => {
                let mut buffers = borrow_buffers(vectors, count);
                convert_result(get_server().read_local_pages(local_file, BorrowedFd::borrow_raw(descriptor), &mut buffers, offset as u64))
            }
            // PostgreSQL passes one buffer, and a short read is valid for more.
            Some(Descriptor::Temporary(local_file)) if count > 0 => {
                let buffer = slice::from_raw_parts_mut((*vectors).iov_base.cast(), (*vectors).iov_len);
                convert_result(get_server().read_local_bytes(local_file, BorrowedFd::borrow_raw(descriptor), buffer, offset as u64))
            }
            _ => syscall(libc::SYS_preadv, descriptor, vectors, count, offset, 0),
        }
    }

    fn [write] (descriptor: c_int, buffer: *const c_void, count: usize) -> isize {
        match get_descriptor(descriptor) {
            Some(Descriptor::Relation(relation)) => {
                let file = BorrowedFd::borrow_raw(descriptor);
                let buffers = &[IoSlice::new(slice::from_raw_parts(buffer.cast(), count))];
                convert_result(transfer_at_cursor(file, |offset| relation.write_pages(file, buffers, offset, true)))
            }
            Some(Descriptor::Local(local_file)) => {
                let file = BorrowedFd::borrow_raw(descriptor);
                let buffers = &[IoSlice::new(slice::from_raw_parts(buffer.cast(), count))];
                convert_result(transfer_at_cursor(file, |offset| super::write_local_file(local_file, file, buffers, offset)))
            }
            Some(Descriptor::Wal(_)) => refuse_wal_write(),
            Some(Descriptor::DynamicSegment(segment)) => convert_result(segment.append_zeros(count).map_err(Into::into)),
            // These writes append.
            Some(Descriptor::Temporary(local_file)) => {
                let bytes = slice::from_raw_parts(buffer.cast(), count);
                convert_result(super::write_temporary_file(local_file, BorrowedFd::borrow_raw(descriptor), bytes, None))
            }
            _ => syscall(libc::SYS_write, descriptor, buffer, count),
        }
    }

    fn [pwrite, pwrite64] (descriptor: c_int, buffer: *const c_void, count: usize, offset: off_t) -> isize {
        match get_descriptor(descriptor) {
            Some(Descriptor::Relation(_) | Descriptor::Local(_) | Descriptor::Temporary(_) | Descriptor::RewriteMapping(_)) => {
                pwritev(descriptor, &iovec { iov_base: buffer.cast_mut(), iov_len: count }, 1, offset) as c_long
            }
            Some(Descriptor::Wal(segment_lsn)) => {
                convert_result(wal::write_pages(descriptor, segment_lsn, buffer.cast(), count, offset as u64).map(|()| count))
            }
            _ => syscall(libc::SYS_pwrite64, descriptor, buffer, count, offset),
        }
    }

    fn [pwritev, pwritev64] (descriptor: c_int, vectors: *const iovec, count: c_int, offset: off_t) -> isize {
        match get_descriptor(descriptor) {
            Some(Descriptor::Relation(relation)) => {
                // `IoSlice` has the layout of `iovec`.
                let buffers = slice::from_raw_parts(vectors.cast::<IoSlice>(), count as usize);
                convert_result(relation.write_pages(BorrowedFd::borrow_raw(descriptor), buffers, offset as u64, false))
            }
            Some(Descriptor::Local(local_file)) => {
                let buffers = slice::from_raw_parts(vectors.cast::<IoSlice>(), count as usize);
                convert_result(super::write_local_file(local_file, BorrowedFd::borrow_raw(descriptor), buffers, offset as u64))
            }
            Some(Descriptor::Wal(_)) => refuse_wal_write(),
            Some(Descriptor::Temporary(local_file)) => {
                let mut buffers = slice::from_raw_parts(vectors.cast::<IoSlice>(), count as usize).iter();
                convert_result(buffers.try_fold(0, |written_count, bytes| {
                    let offset = Some(offset as u64 + written_count as u64);
                    Ok(written_count + super::write_temporary_file(local_file, BorrowedFd::borrow_raw(descriptor), bytes, offset)?)
                }))
            }
            // PostgreSQL passes one buffer, and a short write is valid for more.
            Some(Descriptor::RewriteMapping(mapping)) if count > 0 => {
                let bytes = slice::from_raw_parts((*vectors).iov_base.cast(), (*vectors).iov_len);
                convert_result(slot_files::write_mapping(mapping, BorrowedFd::borrow_raw(descriptor), bytes, offset as u64))
            }
            _ => syscall(libc::SYS_pwritev, descriptor, vectors, count, offset, 0),
        }
    }

    fn [mmap, mmap64] (address: *mut c_void, count: usize, protection: c_int, flags: c_int, descriptor: c_int, offset: off_t) -> *mut c_void {
        if address.is_null() && let Some(start) = crate::huge_pages::map_main_segment(count, protection, flags) {
            return ptr::with_exposed_provenance_mut(start);
        }
        let location = match (descriptor >= 0).then(|| get_descriptor(descriptor)).flatten() {
            Some(Descriptor::DynamicSegment(segment)) => segment.locate_contents(),
            _ => Ok((descriptor, offset)),
        };
        match location {
            Ok((descriptor, offset)) => syscall(libc::SYS_mmap, address, count, protection, flags, descriptor, offset),
            Err(errno) => convert_result(Err(errno.into())),
        }
    }

    fn [posix_fallocate, posix_fallocate64] (descriptor: c_int, offset: off_t, length: off_t) -> c_int {
        convert_to_errno(match get_descriptor(descriptor) {
            Some(Descriptor::Relation(relation)) => {
                let result = relation.allocate_pages(BorrowedFd::borrow_raw(descriptor), offset as u64, length as u64);
                convert_result(result.map(|()| 0))
            }
            Some(Descriptor::Local(local_file)) => {
                let result = super::allocate_local_file(local_file, BorrowedFd::borrow_raw(descriptor), offset as u64, length as u64);
                convert_result(result.map(|()| 0))
            }
            _ => syscall(libc::SYS_fallocate, descriptor, 0, offset, length),
        })
    }

    fn [posix_fadvise, posix_fadvise64] (descriptor: c_int, offset: off_t, length: off_t, advice: c_int) -> c_int {
        convert_to_errno(match get_descriptor(descriptor) {
            Some(Descriptor::Relation(relation)) if advice == libc::POSIX_FADV_WILLNEED => {
                let result = relation.prefetch_pages(BorrowedFd::borrow_raw(descriptor), offset as u64, length as u64);
                convert_result(result.map(|()| 0))
            }
            // Dropping a WAL segment from the kernel's cache would start its writeback while commits wait.
            Some(Descriptor::Wal(_)) => 0,
            _ => syscall(libc::SYS_fadvise64, descriptor, offset, length, advice),
        })
    }

    fn [lseek, lseek64] (descriptor: c_int, offset: off_t, origin: c_int) -> off_t {
        match get_descriptor(descriptor).and_then(Descriptor::get_size_key).filter(|_| (offset, origin) == (0, libc::SEEK_END)) {
            Some(key) => convert_result(super::seek_to_verified_end(key, BorrowedFd::borrow_raw(descriptor))),
            None => syscall(libc::SYS_lseek, descriptor, offset, origin),
        }
    }

    fn [ftruncate, ftruncate64] (descriptor: c_int, length: off_t) -> c_int {
        match get_descriptor(descriptor) {
            Some(Descriptor::Relation(relation)) => match relation.truncate_file(descriptor, length as u64) {
                Ok(file) => syscall(libc::SYS_dup3, file.as_raw_fd(), descriptor, libc::O_CLOEXEC).min(0),
                Err(error) => convert_result(Err(error)),
            },
            Some(Descriptor::Local(local_file)) => {
                convert_result(super::truncate_local_file(local_file, BorrowedFd::borrow_raw(descriptor), length as u64).map(|()| 0))
            }
            Some(Descriptor::Temporary(local_file)) => {
                convert_result(get_server().truncate_local_bytes(local_file, BorrowedFd::borrow_raw(descriptor), length as u64).map(|()| 0))
            }
            _ => syscall(libc::SYS_ftruncate, descriptor, length),
        }
    }

    fn [truncate, truncate64] (path: *const c_char, length: off_t) -> c_int {
        let preparation = parse_data_path(path).map_or(Ok(()), |path| paths::discard_contents(path, length as u64));
        let result = continue_call(preparation, || shrink_file(path, length as u64, || syscall(libc::SYS_truncate, path, length)));
        if let Some(server) = find_server() {
            server.record_truncation();
        }
        result
    }

    fn [unlink] (path: *const c_char) -> c_int {
        if crate::statement_statistics::must_keep_file(path) {
            return 0;
        }
        let preparation = parse_data_path(path).map_or_else(|| announce_file_change(path), paths::prepare_removal);
        continue_call(preparation, || remove_file(path))
    }

    fn [rename] (source: *const c_char, target: *const c_char) -> c_int {
        let data_paths = parse_data_path(source).zip(parse_data_path(target));
        let preparation = data_paths.map_or_else(|| announce_file_change(target), |(source, target)| paths::log_replacement(source, target));
        continue_call(preparation, || syscall(libc::SYS_renameat2, AT_FDCWD, source, AT_FDCWD, target, 0))
    }

    fn [lstat, lstat64] (path: *const c_char, status: *mut libc::stat) -> c_int {
        let result = syscall(libc::SYS_newfstatat, AT_FDCWD, path, status, libc::AT_SYMLINK_NOFOLLOW);
        if result == 0 && parse_data_path(path).is_some() {
            (*status).st_mode = paths::get_backup_mode((*status).st_mode);
        }
        result
    }

    fn [stat, stat64] (path: *const c_char, status: *mut libc::stat) -> c_int {
        call_with_located_path(path, |path| syscall(libc::SYS_newfstatat, AT_FDCWD, path, status, 0))
    }

    // PostgreSQL tests in this way whether a relation number is free.
    fn [access] (path: *const c_char, mode: c_int) -> c_int {
        call_with_located_path(path, |path| syscall(libc::SYS_faccessat, AT_FDCWD, path, mode))
    }

    fn [opendir] (path: *const c_char) -> *mut libc::DIR {
        let flags = libc::O_RDONLY | libc::O_DIRECTORY | libc::O_NONBLOCK | libc::O_CLOEXEC;
        let descriptor = match parse_data_path(path).map(paths::locate_directory).transpose() {
            Ok(located_path) => syscall(libc::SYS_openat, AT_FDCWD, located_path.map_or(path, CStr::as_ptr), flags),
            Err(error) => convert_result(Err(error)),
        };
        if descriptor < 0 { 0 } else { libc::fdopendir(descriptor as c_int).expose_provenance() as c_long }
    }

    // Builds for glibc before 2.33 call these two for `stat` and `lstat`.
    fn [__xstat, __xstat64] (_version: c_int, path: *const c_char, status: *mut libc::stat) -> c_int {
        stat(path, status).into()
    }

    fn [__lxstat, __lxstat64] (_version: c_int, path: *const c_char, status: *mut libc::stat) -> c_int {
        lstat(path, status).into()
    }

    fn [fsync] (descriptor: c_int) -> c_int {
        sync_file(descriptor, libc::SYS_fsync)
    }

    fn [fdatasync] (descriptor: c_int) -> c_int {
        sync_file(descriptor, libc::SYS_fdatasync)
    }

    fn [syncfs] (descriptor: c_int) -> c_int {
        sync_file(descriptor, libc::SYS_syncfs)
    }

    fn [sync_file_range] (descriptor: c_int, offset: off_t, length: off_t, flags: c_uint) -> c_int {
        if get_descriptor(descriptor).is_some() { 0 } else { syscall(libc::SYS_sync_file_range, descriptor, offset, length, flags) }
    }

    fn [epoll_wait] (descriptor: c_int, events: *mut c_void, max_count: c_int, timeout: c_int) -> c_int {
        publish_replay_progress();
        observe_sleep();
        let timeout = wal_directory::limit_wait_timeout(timeout);
        let no_mask = ptr::null::<c_void>();
        if pipeline::replace_standby_wait(crate::early_release::try_early_commit) {
            0
        } else {
            let timeout = crate::release::limit_reader_wait(early_release::prepare_sleep(timeout));
            let timeout = crate::late_cancellation::interrupt_lock_wait(timeout);
            let timeout = crate::scheduled_jobs::watch_client(descriptor, timeout);
            syscall(libc::SYS_epoll_pwait, descriptor, events, max_count, timeout, no_mask, 0)
        }
    }

    fn [epoll_ctl] (epoll: c_int, operation: c_int, descriptor: c_int, event: *mut libc::epoll_event) -> c_int {
        let is_modification = operation == libc::EPOLL_CTL_MOD && !event.is_null();
        let observation = if is_modification { observe_wait_set(epoll, descriptor, (*event).u64) } else { Ok(()) };
        continue_call(observation.map_err(Into::into), || syscall(libc::SYS_epoll_ctl, epoll, operation, descriptor, event))
    }

    fn [send] (socket: c_int, buffer: *const c_void, count: usize, flags: c_int) -> isize {
        if find_client_socket() == Some(socket) {
            let bytes = slice::from_raw_parts(buffer.cast(), count);
            convert_result(early_release::send_when_durable(socket, bytes, send_to_client).map_err(Into::into))
        } else {
            if crate::outbound_sockets::has_created_socket() {
                expire_read_index();
            }
            crate::outbound::shut_down_if_revoked(socket);
            let permission = if crate::release::may_send(socket) { Ok(()) } else { Err(Errno::PIPE.into()) };
            continue_call(permission, || syscall(libc::SYS_sendto, socket, buffer, count, flags, ptr::null::<c_void>(), 0))
        }
    }

    fn [recv] (socket: c_int, buffer: *mut c_void, count: usize, flags: c_int) -> isize {
        let no_address = ptr::null_mut::<c_void>();
        let borrow_buffer = || slice::from_raw_parts_mut(buffer.cast(), count);
        let mut has_loan = false;
        let result = match use_borrower(socket, |borrower| {
            has_loan = borrower.has_loan();
            borrower.receive_requests(borrow_buffer())
        }) {
            Some(result) => convert_result(result.map_err(Into::into)),
            None => syscall(libc::SYS_recvfrom, socket, buffer, count, flags, no_address, no_address),
        };
        if result >= 0 && find_server().is_some() {
            crate::scheduled_jobs::check_input(socket);
            crate::wal_receiver::override_settings();
        }
        if result > 0 {
            crate::login_origin::check_login(socket);
        }
        if result > 0 && find_server().is_some() {
            admit_input(socket, result as u64, has_loan);
            check_lease(socket);
        }
        if result == 0 && find_client_socket() == Some(socket) {
            crate::session_state::finish_notifications(socket);
        }
        result
    }
}
