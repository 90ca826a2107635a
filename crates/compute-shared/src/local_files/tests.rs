use std::fs::File;
use std::io::{IoSlice, IoSliceMut};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use branchline_types::{ErrorKind, PAGE_SIZE, Result};

use super::{LocalFile, get_offset};
use crate::testing::TestServer;

fn write_page(server: &TestServer, (local_file, file): (LocalFile, &File), block: u32, marker: u8) {
    let page = [marker; PAGE_SIZE];
    server.write_local_pages(local_file, file.as_fd(), &[IoSlice::new(&page)], get_offset(block)).unwrap();
}

fn read_marker(server: &TestServer, (local_file, file): (LocalFile, &File), block: u32) -> Result<u8> {
    let mut page = [0; PAGE_SIZE];
    server.read_local_pages(local_file, file.as_fd(), &mut [IoSliceMut::new(&mut page)], get_offset(block))?;
    Ok(page[0])
}

#[test]
fn lost_writes_and_truncation_are_corruption() {
    let server = TestServer::start();
    for (path, is_rebuildable) in [("base/5/t3_16384_vm.1", false), ("pg_notify/00000000000000A", true)] {
        let file = (LocalFile::parse(path).unwrap(), &tempfile::tempfile().unwrap());
        (1..200).for_each(|block| write_page(&server, file, block, block as u8));
        server
            .shrink_local_file(file.0, get_offset(70)..get_offset(200), || {
                rustix::fs::ftruncate(file.1, get_offset(70))
            })
            .unwrap();
        file.1.set_len(get_offset(200)).unwrap();
        for block in 0..200 {
            assert_eq!(read_marker(&server, file, block), Ok(if block < 70 { block as u8 } else { 0 }));
        }
        write_page(&server, file, 1, 9);
        file.1.write_all_at(&[1; PAGE_SIZE], get_offset(1)).unwrap();
        file.1.set_len(get_offset(69)).unwrap();
        for block in [1, 69] {
            assert_eq!(read_marker(&server, file, block).unwrap_err().kind, ErrorKind::Corruption);
        }
        assert_eq!(server.needs_restart(), is_rebuildable);
    }
}

#[test]
fn read_during_a_write_is_not_corruption() {
    let server = TestServer::start();
    let file = (LocalFile::parse("pg_xact/0000").unwrap(), &tempfile::tempfile().unwrap());
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| (0..20_000).for_each(|index| write_page(&server, file, 0, index as u8)));
        while !writer.is_finished() {
            read_marker(&server, file, 0).unwrap();
        }
    });
}

#[test]
fn read_of_a_deleted_file_is_not_corruption() {
    let server = TestServer::start();
    let named_file = tempfile::NamedTempFile::new().unwrap();
    let file = (LocalFile::parse("pg_xact/0000").unwrap(), named_file.as_file());
    write_page(&server, file, 0, 7);
    server.shrink_local_file(file.0, 0..get_offset(1), || rustix::fs::unlink(named_file.path())).unwrap();
    assert_eq!(read_marker(&server, file, 0), Ok(7));
    assert!(!server.needs_restart());
}

#[test]
fn read_between_a_truncation_and_the_removal_of_checksums_is_not_corruption() {
    let server = TestServer::start();
    let file = (LocalFile::parse("base/5/t3_16384").unwrap(), &tempfile::tempfile().unwrap());
    write_page(&server, file, 0, 7);
    std::thread::scope(|scope| {
        let mut reader = None;
        let truncate_file = || {
            rustix::fs::ftruncate(file.1, 0)?;
            reader = Some(scope.spawn(|| read_marker(&server, file, 0)));
            std::thread::sleep(std::time::Duration::from_millis(200));
            Ok(())
        };
        server.shrink_local_file(file.0, 0..get_offset(1), truncate_file).unwrap();
        assert_eq!(reader.unwrap().join().unwrap(), Ok(0));
    });
}

#[test]
fn chunks_of_one_bucket_are_independent_and_reused() {
    let server = TestServer::start();
    // The low bits of a file's ID select the bucket.
    let set_checksum = |file: u64, checksum| server.lock_checksums(file << 32, 0)?.set_checksums(0..1, checksum, 3);
    assert_eq!([1, 2, 3, 4].map(|file| set_checksum(file, file).unwrap()), [true, true, true, false]);
    server.clear_checksums(2 << 32, 0..1000).unwrap();
    assert_eq!(set_checksum(4, 4), Ok(true));
    assert_eq!([1, 2, 3, 4].map(|file| server.list_checksums(file << 32, 0..1).unwrap()[0]), [1, 0, 3, 4]);
}

#[test]
fn shortened_files_are_corruption() {
    let server = TestServer::start();
    let (local_file, file) = (LocalFile::parse("base/5/t3_16384").unwrap(), tempfile::NamedTempFile::new().unwrap());
    let read_size =
        |key| -> Result<u64> { Ok(server.read_verified_status(key, || rustix::fs::stat(file.path()))?.st_size as u64) };
    (0..3).for_each(|block| write_page(&server, (local_file, file.as_file()), block, 1));
    let truncate_file = || rustix::fs::ftruncate(file.as_file(), get_offset(2));
    server.shrink_local_file(local_file, get_offset(2)..get_offset(3), truncate_file).unwrap();
    assert_eq!(read_size(local_file.size_key), Ok(get_offset(2)));
    // The smaller size has passed its check before.
    write_page(&server, (local_file, file.as_file()), 2, 1);
    truncate_file().unwrap();
    assert_eq!(read_size(local_file.size_key).unwrap_err().kind, ErrorKind::Corruption);
    assert!(!server.needs_restart());

    let placeholder_key = LocalFile::parse("base/5/t3_16385").unwrap().size_key;
    server.raise_min_file_size(placeholder_key, get_offset(2), true).unwrap();
    assert_eq!(read_size(placeholder_key), Ok(get_offset(2)));
    std::fs::remove_file(file.path()).unwrap();
    assert_eq!(read_size(placeholder_key).unwrap_err().kind, ErrorKind::Corruption);
    assert!(server.needs_restart());
}

#[test]
fn byte_file_matches_model_and_detects_each_changed_byte() {
    let server = TestServer::start();
    let (file, _path) = tempfile::NamedTempFile::new().unwrap().into_parts();
    let local_file = LocalFile::for_byte_file("base/pgsql_tmp/pgsql_tmp1.0");
    let read_bytes = |offset: usize, byte_count: usize| -> Result<Vec<u8>> {
        let mut bytes = vec![0; byte_count];
        let read_count = server.read_local_bytes(local_file, file.as_fd(), &mut bytes, offset as u64)?;
        Ok(bytes[..read_count].to_vec())
    };
    let lengths = [1, 100, PAGE_SIZE - 1, PAGE_SIZE, PAGE_SIZE + 1, 3 * PAGE_SIZE];
    let mut model = Vec::new();
    for step in 0..500 {
        let bytes: Vec<_> = (0..lengths[step % 6]).map(|index| (index * 7 + step) as u8 | 1).collect();
        let offset = [step * 4099, step * PAGE_SIZE][step / 7 % 2] % (5 * PAGE_SIZE);
        match step % 5 {
            0 => {
                server.write_local_bytes(local_file, file.as_fd(), &bytes, None).unwrap();
                model.extend(bytes);
            }
            1 => {
                model.truncate(offset);
                server.truncate_local_bytes(local_file, file.as_fd(), model.len() as u64).unwrap();
            }
            _ => {
                server.write_local_bytes(local_file, file.as_fd(), &bytes, Some(offset as u64)).unwrap();
                model.resize(model.len().max(offset + bytes.len()), 0);
                model[offset..][..bytes.len()].copy_from_slice(&bytes);
            }
        }
        let start = (step * 31).min(model.len());
        assert!(read_bytes(start, 10 * PAGE_SIZE).unwrap() == model[start..], "{step}");
        if let Some(index) = (step * 977).checked_rem(model.len()) {
            file.write_all_at(&[!model[index]], index as u64).unwrap();
            assert_eq!(read_bytes(index, 1).unwrap_err().kind, ErrorKind::Corruption);
            file.write_all_at(&[model[index]], index as u64).unwrap();
        }
    }
}
