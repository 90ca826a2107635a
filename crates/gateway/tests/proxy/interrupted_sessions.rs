//! Runs random sessions on a stock server, and again through the gateway with a fault at each message boundary.
//!
//! A swap must change no response. Any other fault may cause an error, which must be true of the saved rows.

use std::time::Duration;

use branchline_rpc::calls::gateway::*;
use branchline_runtime::StockServer;
use branchline_types::ComputeId;
use rand::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::harness::*;
use crate::raw_client::{RawClient, encode_message, receive_message};

const BATCH_COUNT: usize = 10;
const HOLD_TIMEOUT: Duration = Duration::from_millis(50);
const SCHEMA: &str = "create table payments (id int); grant all on payments to reader";
/// `#` stands for a number that is unique in the session.
const STATEMENTS: &[&str] = &[
    "begin",
    "begin",
    "begin isolation level repeatable read",
    "commit",
    "commit and chain",
    "rollback",
    "savepoint step",
    "rollback to step",
    "insert into payments values (#)",
    "insert into payments select # from pg_sleep(0.01)",
    "select count(*) from payments",
    "set work_mem = '#MB'",
    "set local timezone = 'Asia/Tokyo'",
    "set role reader",
    "listen events",
    "do 'begin insert into payments values (#); commit; perform pg_sleep(0.01); end'",
    "do 'begin insert into payments values (#); commit; raise sqlstate ''BL001''; end'",
];
const OBSERVATION: &str = "select current_user, current_setting('work_mem'), current_setting('timezone'),
    current_setting('transaction_isolation'), array(select pg_listening_channels())";

type Batch = Vec<Vec<u8>>;
type Responses = Vec<(char, String)>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Swap,
    ForcedSwap,
    /// The replies of every open backend, the spare included, are dropped from a swap on. Then their sockets close.
    LostReplies,
}

fn generate_batches(random: &mut StdRng) -> Vec<Batch> {
    let mut number = 0;
    let mut choose_text = |random: &mut StdRng| {
        number += 1;
        STATEMENTS.choose(random).unwrap().replace('#', &number.to_string())
    };
    let encode = |tag, body: String| encode_message(tag, body.as_bytes());
    let parse = |name: &str, text: &str| encode(b'P', format!("{name}\0{text}\0\0\0"));
    let run = |name: &str| [encode(b'B', format!("\0{name}\0\0\0\0\0\0\0")), encode_message(b'E', &[0; 5])];
    let sync = || [encode_message(b'S', b"")];
    let generate_batch = |index: usize| match random.random_range(0..7) {
        0 | 1 => vec![encode(b'Q', format!("{}\0", choose_text(random)))],
        2 => vec![encode(b'Q', format!("{}; commit; begin\0", choose_text(random)))],
        3 => [&[parse("", OBSERVATION), encode_message(b'D', b"S\0")][..], &sync()].concat(),
        4 => [&[parse("", &choose_text(random))][..], &run(""), &sync()].concat(),
        kind => {
            let name = format!("statement_{index}");
            let unnamed_use = if kind == 5 { run("").to_vec() } else { Vec::new() };
            [&[parse(&name, &choose_text(random))][..], &run(&name), &unnamed_use, &sync()].concat()
        }
    };
    let mut batches: Vec<_> = (0..BATCH_COUNT).map(generate_batch).collect();
    batches.extend([OBSERVATION, "commit", OBSERVATION].map(|text| vec![encode(b'Q', format!("{text}\0"))]));
    batches
}

/// Returns the responses up to the end of the batch or of the stream. Errors have only their SQLSTATE.
async fn receive_responses(client: &mut RawClient) -> Responses {
    let mut responses = Vec::new();
    while let Some((tag, body)) = timeout(TIMEOUT, receive_message(&mut client.0)).await.unwrap() {
        match tag {
            'E' => responses.push((tag, body[..5].to_owned())),
            // A description has the table's OID, and a notice has a line number of the build.
            'T' | 'N' | 'S' => {}
            _ => responses.push((tag, body)),
        }
        if tag == 'Z' {
            break;
        }
    }
    responses
}

async fn list_saved_ids(administrator: &Connection) -> String {
    administrator.query_text("select coalesce(string_agg(id || ' ', '' order by id), '') from payments").await
}

/// Each connection drops the server's bytes once `generation` has risen by one, and closes at the next rise.
async fn run_proxy(listener: TcpListener, server_address: String, generation: watch::Receiver<u64>) {
    loop {
        let (mut gateway, _) = listener.accept().await.unwrap();
        let mut server = TcpStream::connect(&server_address).await.unwrap();
        [&gateway, &server].into_iter().for_each(|socket| socket.set_nodelay(true).unwrap());
        let mut generation = generation.clone();
        // A connection that opens while others are muted is not affected by that fault.
        let first_generation = generation.borrow().next_multiple_of(2);
        tokio::spawn(async move {
            let ((mut requests, mut gateway_writer), (mut replies, mut server_writer)) =
                (gateway.split(), server.split());
            let current = generation.clone();
            let copy_replies = async {
                let mut buffer = [0; 8192];
                while let Ok(byte_count @ 1..) = replies.read(&mut buffer).await {
                    if *current.borrow() <= first_generation {
                        drop(gateway_writer.write_all(&buffer[..byte_count]).await);
                    }
                }
            };
            // Like a network, it still carries replies after the end of the requests.
            let copy_requests = async {
                drop(tokio::io::copy(&mut requests, &mut server_writer).await);
                drop(server_writer.shutdown().await);
                std::future::pending().await
            };
            tokio::select! {
                () = copy_requests => {}
                () = copy_replies => {}
                _ = generation.wait_for(|value| *value >= first_generation + 2) => {}
            }
        });
    }
}

struct Experiment {
    setup: Setup,
    administrator: Connection,
    server: ServerAddress,
    generation: watch::Sender<u64>,
    move_count: usize,
}

impl Experiment {
    async fn start_fault(&mut self, fault: Fault) {
        let replacement = ServerAddress { compute: ComputeId(self.server.compute.0 + 1), ..self.server.clone() };
        let setup = &self.setup;
        setup.send_call(PrepareSwap { branch: MAIN, replacement: replacement.clone(), expires_after: TIMEOUT }).await;
        let limits = HoldLimits { must_roll_back: fault == Fault::ForcedSwap, ..Default::default() };
        let report = setup.send_call(build_hold(limits, HOLD_TIMEOUT)).await;
        if fault == Fault::LostReplies {
            self.generation.send_modify(|value| *value += 1);
        }
        let server = (report.is_drained() || fault == Fault::ForcedSwap).then_some(replacement);
        if let Some(server) = server.clone() {
            if fault != Fault::LostReplies {
                setup.send_call(AttachListeners { branch: MAIN, server: server.clone(), terminated: None }).await;
            }
            assign_server(&setup.metadata, MAIN, server.clone()).await;
            self.server = server;
            self.move_count += 1;
        }
        setup.send_call(ResumeConnections { branch: MAIN, server, terminated: None }).await;
    }

    /// `expected` has each batch's responses on the stock server, and the IDs that are saved after it.
    async fn run_session(
        &mut self,
        batches: &[Batch],
        expected: &[(Responses, String)],
        fault: Fault,
        boundary: usize,
    ) {
        let mut client = RawClient::connect(&self.setup).await;
        let mut remaining_count = boundary + 1;
        let mut saved_ids = "";
        let mut interruption = None;
        for (batch, (expected_responses, expected_ids)) in batches.iter().zip(expected) {
            for message in batch {
                drop(client.0.write_all(message).await);
                remaining_count = remaining_count.wrapping_sub(1);
                if remaining_count == 0 {
                    self.start_fault(fault).await;
                }
            }
            let receiving = receive_responses(&mut client);
            let mut receiving = std::pin::pin!(receiving);
            let responses = match timeout(HOLD_TIMEOUT, &mut receiving).await {
                Ok(responses) => responses,
                Err(_) => {
                    self.generation.send_modify(|value| *value = value.next_multiple_of(2));
                    receiving.await
                }
            };
            if responses != *expected_responses {
                interruption = Some((responses, expected_responses, expected_ids));
                break;
            }
            saved_ids = expected_ids;
        }
        drop(client);
        self.generation.send_modify(|value| *value = value.next_multiple_of(2));
        let is_busy = "select exists (select from pg_stat_activity where backend_type = 'client backend'
            and state <> 'idle' and pid <> pg_backend_pid())";
        while self.administrator.query_text(is_busy).await == "t" {
            sleep(Duration::from_millis(2)).await;
        }
        let actual_ids = list_saved_ids(&self.administrator).await;
        self.administrator.run_sql("delete from payments").await;
        let context = format!("{fault:?} after message {boundary}: saved {actual_ids:?}, {interruption:#?}");
        let Some((responses, _, expected_ids)) = interruption else {
            return assert_eq!(actual_ids, saved_ids, "{context}");
        };
        assert_ne!(fault, Fault::Swap, "{context}");
        let error_code = responses.iter().rfind(|(tag, _)| *tag == 'E').map(|(_, code)| code.as_str());
        // A batch without a statement shows the rollback only in its status.
        let has_failed = responses.last() == Some(&('Z', "E".to_owned())) && error_code.is_none();
        assert!(has_failed || matches!(error_code, Some("08007" | "40001" | "57P01")), "{context}");
        let has_reported_commit = responses.iter().any(|(tag, body)| *tag == 'C' && body.starts_with(['C', 'D']));
        if error_code == Some("08007") || has_reported_commit {
            assert!(actual_ids.len() >= saved_ids.len() && actual_ids.len() <= expected_ids.len(), "{context}");
        } else {
            assert_eq!(actual_ids, saved_ids, "{context}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_request_has_one_true_outcome() {
    let setup = Setup::start().await;
    let stock_server = StockServer::start_new(SETTINGS).unwrap();
    stock_server.run_sql(&format!("{SETUP_SQL}; {SCHEMA}")).unwrap();
    setup.servers[0].run_sql(SCHEMA).unwrap();
    let stock_config: tokio_postgres::Config = stock_server.get_uri().parse().unwrap();
    let stock_administrator = Connection::open(&stock_config).await.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let server = ServerAddress { compute: ComputeId(2), address, ..setup.get_address(0) };
    let (generation, receiver) = watch::channel(0);
    tokio::spawn(run_proxy(listener, setup.get_address(0).address, receiver));
    assign_server(&setup.metadata, MAIN, server.clone()).await;
    let administrator = Connection::open(&setup.servers[0].get_uri().parse().unwrap()).await.unwrap();
    let mut experiment = Experiment { setup, administrator, server, generation, move_count: 0 };
    for seed in 0..get_seed_count().div_ceil(6) {
        println!("seed {seed}");
        let batches = generate_batches(&mut StdRng::seed_from_u64(seed));
        let mut stock_client =
            RawClient::connect_with(&stock_config, &format!("127.0.0.1:{}", stock_server.get_port())).await;
        let mut expected = Vec::new();
        for batch in &batches {
            stock_client.0.write_all(&batch.concat()).await.unwrap();
            expected.push((receive_responses(&mut stock_client).await, list_saved_ids(&stock_administrator).await));
        }
        stock_administrator.run_sql("delete from payments").await;
        for boundary in 0..batches.concat().len() {
            for fault in [Fault::Swap, Fault::ForcedSwap, Fault::LostReplies] {
                experiment.run_session(&batches, &expected, fault, boundary).await;
            }
        }
    }
    assert!(experiment.move_count > 0, "no swap has switched");
}
