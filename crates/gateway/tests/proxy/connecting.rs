//! Login, cancellation, bulk transfer and limits.

use std::time::Duration;

use branchline_gateway::Config;
use branchline_runtime::run_command;
use futures::{SinkExt, TryStreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::NoTls;
use tokio_postgres::error::SqlState;

use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn login_checks_the_password_and_the_route() {
    let setup = Setup::start().await;
    let connection = setup.connect().await;
    let settings = "select current_setting('branchline.endpoint') || current_setting('branchline.route_version')";
    assert_eq!(connection.query_text(settings).await, "writes1");

    let config = setup.build_config(WRITES_OPTION);
    for (config, code, message) in [
        (config.clone().password("wrong").clone(), SqlState::INVALID_PASSWORD, "password authentication failed"),
        (config.clone().user("absent").clone(), SqlState::INVALID_PASSWORD, "password authentication failed"),
        (config.clone().dbname("absent").clone(), SqlState::INVALID_CATALOG_NAME, "\"absent\" does not exist"),
        (setup.build_config("-c branchline.branch=shop/x"), SqlState::INVALID_CATALOG_NAME, "branch shop/x does not"),
        (setup.build_config(""), SqlState::INVALID_AUTHORIZATION_SPECIFICATION, "names no route"),
    ] {
        assert_error(&Connection::open(&config).await.err().unwrap(), &code, message);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn connecting_to_a_stopped_branch_starts_its_server() {
    let setup = Setup::start().await;
    let connection = Connection::open(setup.build_config("").user("postgres@shop/copy")).await.unwrap();
    assert_eq!(setup.find_server(&connection).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn cancel_key_stays_valid_after_a_move_and_at_another_gateway() {
    let mut setup = Setup::start().await;
    let addresses = [setup.gateway.data_address.clone(), setup.start_second_gateway()];
    let connection = setup.connect().await;
    for (index, branch) in [MAIN, COPY].into_iter().enumerate() {
        setup.route_writes(branch).await;
        let cancel = async {
            setup.wait_for_sql(index, "exists (select from pg_stat_activity where wait_event = 'PgSleep')").await;
            let socket = TcpStream::connect(&addresses[index]).await.unwrap();
            connection.client.cancel_token().cancel_query_raw(socket, NoTls).await.unwrap();
        };
        let (result, ()) = tokio::join!(connection.client.batch_execute("select pg_sleep(600)"), cancel);
        assert_error(&result.unwrap_err(), &SqlState::QUERY_CANCELED, "");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_and_large_messages_pass_and_the_connection_still_moves() {
    let setup = Setup::start().await;
    let connection = setup.connect().await;
    let rows: String = (0..200_000).map(|id| format!("{id}\n")).collect();
    for (data, expected_count) in [("not a number\n".to_owned() + &rows, None), (rows.clone(), Some(200_000))] {
        let mut sink = Box::pin(connection.client.copy_in("copy items from stdin").await.unwrap());
        sink.send(bytes::Bytes::from(data)).await.unwrap();
        assert_eq!(sink.as_mut().finish().await.ok(), expected_count);
    }
    let stream = connection.client.copy_out("copy (select * from items order by id) to stdout").await.unwrap();
    assert_eq!(stream.try_collect::<Vec<_>>().await.unwrap().concat(), rows.as_bytes());

    let long_statement = connection.client.prepare(&format!("select $1::text /* {rows} */")).await.unwrap();
    setup.route_writes(COPY).await;
    assert_eq!(connection.client.query_one(&long_statement, &[&rows]).await.unwrap().get::<_, &str>(0), rows);
    assert_eq!(setup.find_server(&connection).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn limits_and_garbage_get_clear_refusals() {
    let config = Config { max_connections: 1, max_message_bytes: 1000, login_timeout_seconds: 3, ..Config::default() };
    let setup = Setup::start_with(config, &[]).await;
    let connection = setup.connect().await;
    let refusal = Connection::open(&setup.build_config(WRITES_OPTION)).await.err().unwrap();
    assert_error(&refusal, &SqlState::TOO_MANY_CONNECTIONS, "max_connections=1");
    let refusal = connection.client.batch_execute(&" ".repeat(1000)).await.unwrap_err();
    assert_error(&refusal, &SqlState::PROGRAM_LIMIT_EXCEEDED, "max_message_bytes=1000");

    for (request, expected) in [
        (&b"GET / HTTP/1.1\r\n\r\n"[..], "invalid startup packet"),
        (b"\0\0\0\x08\0\x02\0\0", "unsupported frontend protocol 2.0"),
        (b"\0\0\0\x0c\0\x03\0\0user", "truncated"),
        (b"\0\0", ""),
    ] {
        let mut socket = TcpStream::connect(&setup.gateway.data_address).await.unwrap();
        socket.write_all(request).await.unwrap();
        let mut reply = Vec::new();
        tokio::time::timeout(Duration::from_secs(60), socket.read_to_end(&mut reply)).await.unwrap().unwrap();
        assert!(String::from_utf8_lossy(&reply).contains(expected), "{reply:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn libpq_connects_with_tls_and_channel_binding() {
    let directory = branchline_runtime::create_postgres_temp_directory().unwrap();
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let [certificate_file, key_file] = ["certificate.pem", "key.pem"].map(|name| directory.path().join(name));
    std::fs::write(&certificate_file, certified.cert.pem()).unwrap();
    std::fs::write(&key_file, certified.signing_key.serialize_pem()).unwrap();
    let client_tls_certificate_file = Some(certificate_file.clone());
    let client_tls_key_file = Some(key_file);
    let config = Config { client_tls_certificate_file, client_tls_key_file, ..Config::default() };
    let setup = Setup::start_with(config, &[]).await;

    for options in ["sslnegotiation=postgres", "sslnegotiation=direct&min_protocol_version=3.2"] {
        let uri = format!("{}?sslmode=verify-full&channel_binding=require&{options}", setup.get_uri());
        let mut psql = setup.servers[0].get_installation().build_command("psql");
        psql.env("PGSSLROOTCERT", &certificate_file).env("PGOPTIONS", WRITES_OPTION);
        let output = run_command(psql.args([&uri, "-XAtc", "select repeat('x', 1000000)"])).unwrap();
        assert_eq!(output.trim().len(), 1_000_000);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_without_a_password_hold_few_backends_and_only_briefly() {
    let setup = Setup::start().await;
    let mut sockets = Vec::new();
    for _ in 0..30 {
        let mut socket = TcpStream::connect(&setup.gateway.data_address).await.unwrap();
        socket.write_all(b"\0\0\0\x1c\0\x03\0\0user\0postgres@shop\0\0").await.unwrap();
        assert_eq!(socket.read_u8().await.unwrap(), b'R');
        sockets.push(socket);
    }
    let sql = "select count(*) from pg_stat_activity where state = 'starting' and backend_type = 'client backend'";
    let backend_count: usize = setup.connect().await.query_text(sql).await.parse().unwrap();
    // The gateway allows 8, and as many can still be exiting.
    assert!(backend_count <= 16, "{backend_count}");
    setup.wait_for_sql(0, &format!("({sql}) = 0")).await;
}
