//! Runs the pinned programs.

use std::process::Command;

use branchline_runtime::{StockServer, StopMode, install_previous_postgres, install_services, run_command};

#[test]
fn stock_server_keeps_data_across_a_crash_and_is_deleted_on_drop() {
    let server = StockServer::start_new(&[]).unwrap();
    server.run_sql("CREATE EXTENSION vector; CREATE TABLE items AS SELECT '[1,2]'::vector AS embedding").unwrap();
    server.stop_server(StopMode::Immediate).unwrap();
    let error = server.start_server(&[("work_mem", "much")]).unwrap_err();
    assert!(error.message.contains("work_mem"), "{error}");
    server.start_server(&[("timezone", "Asia/Tokyo")]).unwrap();
    assert_eq!(server.run_sql("TABLE items").unwrap(), "[1,2]");
    assert!(server.run_sql("SELECT 1 / 0").unwrap_err().message.contains("division by zero"));
    let directory = server.get_directory().to_owned();
    drop(server);
    assert!(!directory.exists());
}

#[test]
fn pinned_programs_report_their_versions() {
    let services = install_services().unwrap();
    let postgres = install_previous_postgres().unwrap().get_program_path("postgres");
    for (program, expected) in [(services.etcd, "3.4.16"), (services.minio, "minio"), (postgres, "18.4")] {
        let version = run_command(Command::new(program).arg("--version")).unwrap();
        assert!(version.contains(expected), "{version}");
    }
}
