//! Time of a page read through the page protocol at a random LSN, for a page with 10 updates and one with 100,000.
//!
//! Run `cargo bench -p branchline-page-server --bench hot_page`.

#[allow(dead_code)]
#[path = "../tests/storage/harness.rs"]
mod harness;
#[allow(dead_code)]
#[path = "../tests/storage/server.rs"]
mod server;

use std::time::Instant;

use branchline_page_protocol::{PageConnection, ReadRequest};
use branchline_rpc::calls::page_server::FlushDatabase;
use branchline_types::Lsn;

use crate::harness::{DATABASE, ROOT, Storage};
use crate::server::{Server, initialize_postgres, list_paged_files};

const READ_COUNT: u64 = 20_000;

fn main() {
    let storage = Storage::start_with_config(1, Default::default());
    let mut server = Server::start_root(&storage, initialize_postgres());
    let pages = [10, 100_000].map(|count| {
        server.log_sql(&format!("CREATE TABLE t{count} AS SELECT 0 AS n"));
        let first_lsn = server.writer.position.lsn;
        server.log_sql(&format!(
            "DO $$ BEGIN FOR i IN 1..{count} LOOP UPDATE t{count} SET n = i; COMMIT; END LOOP; END $$"
        ));
        let last_lsn = server.writer.position.lsn;
        let path = server.run_sql(&format!("SELECT pg_relation_filepath('t{count}')"));
        let files = list_paged_files(&storage.fetch_state(ROOT, last_lsn).unwrap());
        (files.iter().find(|(file_path, _)| *file_path == path).unwrap().1[0], first_lsn, last_lsn)
    });
    let address = &storage.get_routes().shards[0].address;
    let mut connection = PageConnection::connect(address, &storage.issue_credential(ROOT)).unwrap();
    for location in ["in memory", "flushed"] {
        let mut latencies = [Vec::new(), Vec::new()];
        for read_index in 0..READ_COUNT {
            for (&(key, first_lsn, last_lsn), latencies) in pages.iter().zip(&mut latencies) {
                let lsn = first_lsn + read_index * 2_654_435_761 % (last_lsn - first_lsn);
                let request = ReadRequest {
                    branch: ROOT,
                    lsn,
                    not_modified_since: Lsn::ZERO,
                    keys: vec![key],
                    is_compressed: false,
                    is_background: false,
                    has_low_priority: false,
                };
                let start_time = Instant::now();
                connection.send_read(request).unwrap();
                connection.receive_pages(|_| ()).unwrap();
                latencies.push(start_time.elapsed());
            }
        }
        let [few, many] = latencies.map(|mut latencies| {
            latencies.sort();
            [50, 99].map(|percentile| latencies[latencies.len() * percentile / 100])
        });
        println!("{location}, [p50, p99]: 10 updates {few:.1?}, 100,000 updates {many:.1?}");
        storage.broadcast_call(&FlushDatabase { database: DATABASE });
    }
}
