//! A stock server whose counters are about to wrap around. The cluster tests use it too.

use std::fs;

use branchline_runtime::{StockServer, StopMode, run_command};
use branchline_types::PAGE_SIZE;

macro_rules! freeze_all_databases {
    () => {
        "VACUUM FREEZE;\n\\c template1\nVACUUM FREEZE;\n\\c template0\nVACUUM FREEZE;\n\\c postgres\nVACUUM FREEZE;"
    };
}
pub const FREEZE_ALL: &str = freeze_all_databases!();
/// It first moves the catalogs' freeze horizons, which the reset left in the future, to the new counters.
pub const CREATE_COUNTERS: &str =
    concat!(freeze_all_databases!(), "CREATE TABLE counters AS SELECT id, 0 AS value FROM generate_series(1, 10) id");

/// Leaves a new, stopped server 300 XIDs, 200 multixacts and 300 multixact members before 2^32.
pub fn reset_before_wraparound(postgres: &StockServer) {
    postgres.start_server(&[("fsync", "off")]).unwrap();
    postgres.run_sql(&format!("ALTER DATABASE template0 ALLOW_CONNECTIONS true; {FREEZE_ALL}")).unwrap();
    postgres.stop_server(StopMode::Fast).unwrap();
    let [xid, multixact, offset] = [300, 200, 300].map(|distance| (u32::MAX - distance).to_string());
    let directory = postgres.get_data_directory();
    let mut command = postgres.get_installation().build_command_without_fork("pg_resetwal");
    command.args(["-x", &xid, "-u", &xid, "-m", &format!("{multixact},{multixact}"), "-O", &offset]).arg(&directory);
    run_command(&mut command).unwrap();
    for (path, page_count) in
        [("pg_xact/0FFF", 32), ("pg_multixact/offsets/FFFF", 32), ("pg_multixact/members/14078", 6)]
    {
        let path = directory.join(path);
        fs::remove_file(path.with_file_name("0000")).unwrap();
        fs::write(path, vec![0; page_count * PAGE_SIZE]).unwrap();
    }
}

/// Each of the `count` transactions adds 1 to a counter, uses two XIDs, and creates a multixact of them.
pub fn build_increments(count: u32) -> String {
    format!(
        "DO $$ BEGIN FOR step IN 1..{count} LOOP
            PERFORM FROM counters WHERE id = step % 10 + 1 FOR KEY SHARE;
            BEGIN
                UPDATE counters SET value = value + 1 WHERE id = step % 10 + 1;
            EXCEPTION WHEN raise_exception THEN END;
            COMMIT;
        END LOOP; END $$"
    )
}
