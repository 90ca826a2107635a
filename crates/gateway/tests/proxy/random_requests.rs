//! Sends one random stream of requests to a server directly, and again through the gateway while its route keeps
//! changing. The responses must be equal. `BRANCHLINE_GATEWAY_SEEDS` sets the number of streams.

use std::time::Duration;

use rand::prelude::*;
use tokio::io::{AsyncWriteExt, BufReader};

use crate::harness::*;
use crate::raw_client::{RawClient, encode_message, receive_message};

const STEP_COUNT: usize = 400;
const SCHEMA: &str = "create table sink (id int); create view unwritable as select 1 as id";
const STATEMENTS: &[&str] = &[
    "",
    "select 1",
    "select generate_series(1, 3)",
    "select 1 / (random() * 0)::int",
    "select repeat('x', 200000)",
    "syntax error",
    "begin",
    "commit",
    "rollback",
    "rollback",
    "set work_mem = '5MB'",
    "set local work_mem = '6MB'",
    "select set_config('work_mem', '7MB', false)",
    "reset all",
    "select current_setting('work_mem'), current_user",
    "set role reader",
    "reset role",
    "prepare a as select 'from sql'",
    "deallocate a",
    "select string_agg(name, ',' order by name) from pg_prepared_statements",
];

fn generate_requests(random: &mut StdRng) -> Vec<u8> {
    let mut requests = Vec::new();
    let mut has_unsynced_execute = false;
    let mut put_message = |tag, body: &str| {
        // A `Query` right after an `Execute` can leave PostgreSQL itself in a state where its next request fails.
        if tag == b'Q' && has_unsynced_execute {
            requests.extend(encode_message(b'S', b""));
        }
        has_unsynced_execute = tag == b'E' || (has_unsynced_execute && !matches!(tag, b'Q' | b'S'));
        requests.extend(encode_message(tag, body.as_bytes()));
    };
    for _ in 0..STEP_COUNT {
        let name = ["", "", "a", "b"].choose(random).unwrap();
        let text = STATEMENTS.choose(random).unwrap();
        let bind = |name: &str| format!("\0{name}\0\0\0\0\0\0\0");
        match random.random_range(0..17) {
            0..3 => put_message(b'Q', &format!("{text}\0")),
            3 => put_message(b'Q', &format!("{text}; {}\0", STATEMENTS.choose(random).unwrap())),
            4..7 => put_message(b'P', &format!("{name}\0{text}\0\0\0")),
            7..10 => {
                put_message(b'B', &bind(name));
                put_message(b'E', ["\0\0\0\0\0", "\0\0\0\0\x02"].choose(random).unwrap());
            }
            10 => put_message(*[b'D', b'C'].choose(random).unwrap(), &format!("S{name}\0")),
            11 => put_message(b'H', ""),
            12 => {
                let copy = format!("copy {} from stdin\0", ["sink", "sink", "unwritable"].choose(random).unwrap());
                if random.random() {
                    put_message(b'Q', &copy);
                } else {
                    put_message(b'P', &format!("\0{copy}\0\0"));
                    put_message(b'B', &bind(""));
                    put_message(b'E', "\0\0\0\0\0");
                    put_message(b'S', "");
                }
                put_message(b'd', ["1\n", "1\n", "bad\n"].choose(random).unwrap());
                let (tag, body) = [(b'c', ""), (b'c', ""), (b'f', "stop\0")].choose(random).unwrap();
                put_message(*tag, body);
                put_message(b'S', "");
                put_message(b'C', "S\0");
            }
            _ => put_message(b'S', ""),
        }
    }
    [requests, encode_message(b'S', b""), encode_message(b'X', b"")].concat()
}

/// Writes in random pieces, and returns the responses up to the end of the stream.
async fn run_requests(mut client: RawClient, mut requests: &[u8], random: &mut StdRng) -> Vec<(char, String)> {
    let (reader, mut writer) = client.0.split();
    let write_requests = async {
        while !requests.is_empty() {
            let piece = requests.split_off(..random.random_range(1..150).min(requests.len())).unwrap();
            writer.write_all(piece).await.unwrap();
            tokio::time::sleep(Duration::from_millis(random.random_range(0..4))).await;
        }
    };
    let read_responses = async {
        let mut reader = BufReader::new(reader);
        let mut responses = Vec::new();
        while let Some(response) = receive_message(&mut reader).await {
            responses.push(response);
        }
        responses
    };
    tokio::time::timeout(TIMEOUT, async { tokio::join!(write_requests, read_responses).1 }).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn responses_equal_those_of_a_direct_connection() {
    compare_with_direct_connection(Setup::start().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn responses_equal_those_of_a_direct_connection_with_frequent_loans() {
    compare_with_direct_connection(Setup::start_with_frequent_loans().await).await;
}

async fn compare_with_direct_connection(setup: Setup) {
    setup.servers.iter().for_each(|server| drop(server.run_sql(SCHEMA).unwrap()));
    let seed_count = get_seed_count();
    let compare_responses = async |seed| {
        let mut random = StdRng::seed_from_u64(seed);
        let requests = generate_requests(&mut random);
        let direct = RawClient::connect_to(&setup, &setup.get_address(0).address).await;
        let expected = run_requests(direct, &requests, &mut random).await;
        let actual = run_requests(RawClient::connect(&setup).await, &requests, &mut random).await;
        if let Some(index) = (0..=expected.len()).find(|&index| expected.get(index) != actual.get(index)) {
            let format_context = |responses: &[(char, String)]| {
                let context = responses.iter().take(index + 3).skip(index.saturating_sub(12));
                context.map(|(tag, body)| format!("{tag} {body:.100}\n")).collect::<String>()
            };
            panic!("seed {seed}, response {index}:\n{}is not\n{}", format_context(&actual), format_context(&expected));
        }
    };
    let change_routes = async {
        for branch in [COPY, MAIN].into_iter().cycle() {
            setup.route_writes(branch).await;
            tokio::time::sleep(Duration::from_millis(30)).await;
        }
    };
    tokio::select! {
        () = futures::StreamExt::for_each_concurrent(futures::stream::iter(0..seed_count), 4, &compare_responses) => {}
        () = change_routes => {}
    }
}
