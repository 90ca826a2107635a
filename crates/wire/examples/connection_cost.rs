//! Prints the CPU time of a connection's set-up and of its round trips, in plaintext and with TLS.
//!
//! The argument is a host's directory from `branchline certificates create DIRECTORY --host 127.0.0.1`. Each client is a
//! new process with a branch's credential, like a PostgreSQL backend.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use branchline_types::{BranchId, DatabaseId, Result, Secret};
use branchline_wire::blocking::Connection;
use branchline_wire::{Credential, NodeTls, Scope, TlsFiles, decode_message};
use rustix::time::{ClockId, clock_gettime};

/// Each reply size with its number of round trips.
const ROUND_TRIPS: [(usize, u32); 3] = [(200, 20_000), (8 << 10, 20_000), (512 << 10, 1000)];
const CONNECTION_COUNT: u32 = 200;

/// Prints this thread's CPU time for each call of `operation`.
fn measure_cpu(label: &str, count: u32, mut operation: impl FnMut() -> Result<()>) -> Result<()> {
    let start_time = clock_gettime(ClockId::ThreadCPUTime);
    (0..count).try_for_each(|_| operation())?;
    let elapsed = clock_gettime(ClockId::ThreadCPUTime) - start_time;
    println!("{label}: {:.1} us", (elapsed.tv_sec as f64 * 1e6 + elapsed.tv_nsec as f64 / 1e3) / f64::from(count));
    Ok(())
}

fn run_client() -> Result<()> {
    let mut input = Vec::new();
    std::io::stdin().read_to_end(&mut input)?;
    let (address, credential): (&str, Credential) = decode_message(&input)?;
    let connect = || Connection::connect(address, &credential);
    measure_cpu("client, first connection", 1, || connect().map(drop))?;
    measure_cpu("client, later connections", CONNECTION_COUNT, || connect().map(drop))?;
    let mut connection = connect()?;
    ROUND_TRIPS.into_iter().try_for_each(|(reply_bytes, count)| {
        measure_cpu(&format!("client, reply of {reply_bytes} bytes"), count, || {
            connection.writer.send_message(&reply_bytes)?;
            connection.reader.receive_frame().map(drop)
        })
    })
}

fn run_server(tls: Option<&NodeTls>) -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let secret = Secret::new("example");
    let credential = Credential::issue(&secret, Scope::Branch(BranchId::new(DatabaseId(1), 1))).add_tls(tls);
    let input = postcard::to_stdvec(&(listener.local_addr()?.to_string(), credential)).expect("it serializes");
    let mut client = Command::new(std::env::current_exe()?).stdin(Stdio::piped()).spawn()?;
    client.stdin.take().expect("piped above").write_all(&input)?;
    let accept = || Connection::accept(listener.accept()?.0, &secret, tls);
    accept()?;
    measure_cpu("server, connection", CONNECTION_COUNT, || accept().map(drop))?;
    let (mut connection, _) = accept()?;
    for (reply_bytes, count) in ROUND_TRIPS {
        let reply = vec![1; reply_bytes];
        measure_cpu(&format!("server, reply of {reply_bytes} bytes"), count, || {
            connection.reader.receive_frame()?;
            connection.writer.queue_frame(|frame| frame.extend_from_slice(&reply));
            connection.writer.flush_frames()
        })?;
    }
    Ok(client.wait().map(drop)?)
}

fn main() -> Result<()> {
    let Some(directory) = std::env::args_os().nth(1).map(PathBuf::from) else { return run_client() };
    let [ca_file, certificate_file, key_file] = ["ca.crt", "host.crt", "host.key"].map(|name| directory.join(name));
    let tls = NodeTls::load_files(&TlsFiles { ca_file, certificate_file, key_file })?;
    for (label, tls) in [("plaintext", None), ("TLS", Some(&tls))] {
        println!("== {label}");
        run_server(tls)?;
    }
    Ok(())
}
