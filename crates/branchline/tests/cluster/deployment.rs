//! The files of `deployment create`, and what a node refuses to start without.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tokio::process::Command;
use walkdir::WalkDir;

use crate::harness::{CommandOutput, PROGRAM, capture_output};

async fn run_program(directory: &Path, command_line: &str) -> CommandOutput {
    let mut command = Command::new(PROGRAM);
    command.current_dir(directory).args(command_line.split(' ')).env("AWS_EC2_METADATA_DISABLED", "true");
    capture_output(command.env("AWS_ACCESS_KEY_ID", "id").env("AWS_SECRET_ACCESS_KEY", "a\"b\\c")).await
}

async fn expect_failure(directory: &Path, exit_code: i32, command_line: &str, expected_text: &str) {
    let output = run_program(directory, command_line).await;
    let is_expected = output.exit_code == Some(exit_code) && output.stderr.contains(expected_text);
    assert!(is_expected, "{command_line}: expected {expected_text:?} in {output:?}");
}

const CREATION: &str = "deployment create files --etcd-host 127.0.0.1 --host localhost,db.invalid --object-store";

#[tokio::test]
async fn created_files_are_private_and_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    expect_failure(path, 2, &format!("{CREATION} http://s3.invalid"), "allow_plaintext").await;
    expect_failure(path, 2, "certificates create files --host ../a", "neither a DNS name").await;
    expect_failure(path, 1, "certificates renew files", "certificates create").await;
    assert!(!path.join("files").exists());

    let creation = format!("{CREATION} https://s3.invalid");
    assert_eq!(run_program(path, &creation).await.exit_code, Some(0));
    let read_files = || {
        let names = ["ca.key", "ca.crt", "hosts/localhost/host.key", "shared/branchline.toml", "shared/api-token"];
        names.map(|name| fs::read_to_string(path.join("files").join(name)).unwrap())
    };
    let files = read_files();
    let config: toml::Table = files[3].parse().unwrap();
    assert_eq!(config["object_store"]["secret_access_key"].as_str(), Some("a\"b\\c"));
    expect_failure(path, 3, &creation, "already exists").await;
    for command_line in ["certificates create files --host later --host localhost", "certificates renew files"] {
        assert_eq!(run_program(path, command_line).await.exit_code, Some(0));
    }
    assert!(files == read_files() && path.join("files/hosts/later/host.crt").exists());
    for entry in WalkDir::new(path.join("files")).into_iter().map(Result::unwrap) {
        assert_eq!(fs::metadata(entry.path()).unwrap().permissions().mode() & 0o077, 0, "{entry:?}");
    }
}

#[tokio::test]
async fn deployment_with_the_credential_chain_stores_no_key() {
    let directory = tempfile::tempdir().unwrap();
    let creation = format!(
        "{CREATION} https://bucket.s3.invalid --virtual-hosted-style --use-credential-chain --kms-key-id alias/shop"
    );
    assert_eq!(run_program(directory.path(), &creation).await.exit_code, Some(0));
    let config = fs::read_to_string(directory.path().join("files/shared/branchline.toml")).unwrap();
    assert!(!config.contains("access_key") && config.contains("virtual_hosted_style = true"));
    assert!(config.contains("kms_key_id = \"alias/shop\""));
}

#[tokio::test]
async fn node_off_loopback_refuses_to_start_without_tls_or_credentials() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    assert_eq!(run_program(path, &format!("{CREATION} https://127.0.0.1:1")).await.exit_code, Some(0));
    let config = fs::read_to_string(path.join("files/shared/branchline.toml")).unwrap();
    let config = config.replace("/etc/branchline", "files/hosts/localhost").replace(":2379", ":1");
    let expect_refusal = async |mode, host: &str, change: fn(&mut toml::Table), expected_text| {
        let mut config = config.parse().unwrap();
        change(&mut config);
        fs::write(path.join("node.toml"), config.to_string()).unwrap();
        fs::set_permissions(path.join("node.toml"), Permissions::from_mode(mode)).unwrap();
        let command_line =
            format!("serve gateway --config node.toml --name a --data-directory a --advertise-host {host}");
        expect_failure(path, 2, &command_line, expected_text).await;
    };
    expect_refusal(0o600, "localhost", |config| drop(config.remove("tls")), "deployment create").await;
    expect_refusal(0o644, "localhost", |_| {}, "chmod o= node.toml").await;
    expect_refusal(0o600, "other.invalid", |_| {}, "certificates create").await;
    expect_refusal(0o600, "localhost", |config| config["etcd"]["password"] = "".into(), "etcd.password is empty").await;
    let clear_key = |config: &mut toml::Table| config["object_store"]["secret_access_key"] = "".into();
    expect_refusal(0o600, "localhost", clear_key, "secret_access_key is empty").await;
    let expose_etcd = |config: &mut toml::Table| config["etcd"]["endpoints"][0] = "http://etcd.invalid".into();
    expect_refusal(0o600, "localhost", expose_etcd, "use https").await;
}
