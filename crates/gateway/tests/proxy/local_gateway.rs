//! What the cluster refuses a local gateway. A mock takes its place, so that it can send what the real one never does.

use std::time::Duration;

use branchline_metadata::Transaction;
use branchline_metadata::records::{DatabaseNameRecord, DatabaseRecord};
use branchline_rpc::calls::NODE_PROTOCOL_VERSION;
use branchline_rpc::calls::gateway::{ConnectionReport, HoldConnections, HoldLimits, SwapReport};
use branchline_rpc::{Link, RpcRouter, define_call};
use branchline_session_protocol::{RESTORE_QUERY, Restoration, Setting, StateChange, encode_message};
use branchline_types::{BranchId, DatabaseId};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::error::SqlState;

use crate::harness::*;
use crate::raw_client::{RawClient, receive_message};

macro_rules! define_json_calls {
    ($($name:ident => $response:ty),*) => {
        $(#[derive(Serialize, Deserialize)]
        struct $name(Value);
        define_call!($name => $response);)*
    };
}
define_json_calls!(
    ResolveRoute => Value,
    FollowDatabase => (),
    StartServer => (),
    UpdateRoutes => (),
    StartAuthentication => Result<(u64, String), Vec<u8>>,
    FinishAuthentication => Result<Value, Vec<u8>>,
    AuthorizeBackend => Result<Grant, Vec<u8>>
);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Grant {
    settings: Vec<(String, String)>,
    proof: String,
}

fn encode_packet(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

async fn attach_mock(setup: &Setup, router: RpcRouter<()>) -> Link {
    let mut socket = TcpStream::connect(&setup.gateway.data_address).await.unwrap();
    let request = encode_message(&(NODE_PROTOCOL_VERSION, GATEWAY_TOKEN));
    socket.write_all(&encode_packet(&[&80_877_200u32.to_be_bytes(), &request[..]].concat())).await.unwrap();
    assert_eq!(receive_message(&mut socket).await.unwrap().0, 'Z');
    let (link, driver) = Link::create();
    tokio::spawn(driver.serve_stream(socket, router.add_handler(|(), _: UpdateRoutes| async { Ok(()) })));
    link.send_call(&FollowDatabase(json!({"database": DATABASE})), TIMEOUT).await.unwrap();
    link
}

fn encode_login(role: &str) -> Value {
    json!([(b"user", role.as_bytes()), (b"database", b"postgres")])
}

fn encode_endpoint(name: &str, version: u64, is_read_only: bool) -> Value {
    json!({"name": name, "version": version, "is_read_only": is_read_only})
}

async fn request_grant(setup: &Setup, link: &Link, branch: BranchId, endpoint: Value) -> Result<Grant, String> {
    let target = json!({"branch": branch, "endpoint": endpoint, "server": setup.get_address(0)});
    let call = AuthorizeBackend(json!({"target": target, "parameters": encode_login("app")}));
    link.send_call(&call, TIMEOUT).await.unwrap().map_err(|error| String::from_utf8(error).unwrap())
}

/// Logs in to the first server with `grant` at the end of the driver's startup packet.
async fn open_backend(
    setup: &Setup,
    config: &tokio_postgres::Config,
    grant: &Grant,
) -> Result<RawClient, tokio_postgres::Error> {
    let mut socket = TcpStream::connect(setup.get_address(0).address).await.unwrap();
    let (driver_end, mut own_end) = tokio::io::duplex(1 << 16);
    let forward_login = async {
        let mut body = vec![0; own_end.read_u32().await.unwrap() as usize - 4];
        own_end.read_exact(&mut body).await.unwrap();
        body.pop();
        grant.settings.iter().for_each(|(name, value)| body.extend(format!("{name}\0{value}\0").bytes()));
        body.extend(format!("branchline.report_token\0{}\0\0", grant.proof).bytes());
        socket.write_all(&encode_packet(&body)).await.unwrap();
        tokio::io::copy_bidirectional(&mut own_end, &mut socket).await.ok();
        std::future::pending().await
    };
    tokio::select! {
        result = config.connect_raw(driver_end, tokio_postgres::NoTls) => match result {
            // The driver fails on the first session report, which follows a complete login.
            Err(error) if error.code().is_some() => return Err(error),
            _ => {}
        },
        () = forward_login => {}
    }
    Ok(RawClient(socket))
}

#[tokio::test(flavor = "multi_thread")]
async fn token_reaches_only_its_database_current_routes_and_allowed_roles() {
    let setup = Setup::start().await;
    let shop = setup.metadata.get_required::<DatabaseRecord>(&DATABASE).await.unwrap().value;
    let other = DatabaseRecord { id: DatabaseId(2), name: "other".into(), ..shop.clone() };
    let name = DatabaseNameRecord { name: other.name.clone(), id: other.id };
    setup.metadata.commit_transaction(Transaction::new().put_record(&other).put_record(&name)).await.unwrap();
    let link = attach_mock(&setup, RpcRouter::new(())).await;
    let branch = BranchId::new(other.id, 1);
    let route = ResolveRoute(json!({"name": {"Branch": {"database": "other", "branch": "main"}}}));
    for message in [
        link.send_call(&route, TIMEOUT).await.unwrap_err().message,
        link.send_call(&FollowDatabase(json!({"database": other.id})), TIMEOUT).await.unwrap_err().message,
        link.send_call(&StartServer(json!({"branch": branch})), TIMEOUT).await.unwrap_err().message,
        request_grant(&setup, &link, branch, Value::Null).await.unwrap_err(),
    ] {
        assert!(message.contains("does not reach"), "{message}");
    }
    let hold = build_hold(HoldLimits::default(), TIMEOUT);
    assert!(link.send_call(&hold, TIMEOUT).await.unwrap_err().message.contains("does not serve"));

    request_grant(&setup, &link, MAIN, encode_endpoint("reads", 1, true)).await.unwrap();
    for (branch, endpoint) in [
        (MAIN, encode_endpoint("reads", 1, false)),
        (MAIN, encode_endpoint("writes", 2, false)),
        (COPY, encode_endpoint("writes", 1, false)),
    ] {
        assert!(request_grant(&setup, &link, branch, endpoint).await.unwrap_err().contains("not current"));
    }

    let shop = DatabaseRecord { access_rules: Some("host all postgres all scram-sha-256".into()), ..shop };
    setup.metadata.commit_transaction(Transaction::new().put_record(&shop)).await.unwrap();
    let revision = setup.metadata.get_required::<DatabaseRecord>(&DATABASE).await.unwrap().revision;
    setup.send_call(branchline_rpc::calls::access::WaitForAccessRules { database: DATABASE, revision }).await;
    assert!(request_grant(&setup, &link, MAIN, Value::Null).await.unwrap_err().contains("access rules"));
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_proof_reveals_no_key_and_ends_its_exchange() {
    let setup = Setup::start().await;
    let link = attach_mock(&setup, RpcRouter::new(())).await;
    let start = StartAuthentication(json!({
        "route": {"Branch": MAIN}, "parameters": encode_login("postgres"),
        "mechanism": b"SCRAM-SHA-256", "client_first": b"n,,n=,r=nonce",
    }));
    let (exchange_id, server_first) = link.send_call(&start, TIMEOUT).await.unwrap().unwrap();
    let client_final = format!("c=biws,{},p={}=", server_first.split(',').next().unwrap(), "A".repeat(43));
    let finish = FinishAuthentication(json!({"exchange_id": exchange_id, "client_final": client_final.as_bytes()}));
    assert_eq!(link.send_call(&finish, TIMEOUT).await, Ok(Ok(Value::Null)));
    assert!(link.send_call(&finish, TIMEOUT).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn ticket_needs_its_role_route_and_password_and_restores_no_forged_state() {
    let setup = Setup::start().await;
    let link = attach_mock(&setup, RpcRouter::new(())).await;
    let grant = request_grant(&setup, &link, MAIN, encode_endpoint("reads", 1, true)).await.unwrap();
    let mut writable_grant = grant.clone();
    writable_grant.settings.push(("branchline.read_only".into(), "off".into()));
    let config = setup.build_config("").user("app").clone();
    let refusal = SqlState::INVALID_AUTHORIZATION_SPECIFICATION;
    for (config, grant, expected_code, expected_message) in [
        (config.clone().password("wrong"), &grant, &SqlState::INVALID_PASSWORD, "password"),
        (config.clone().user("postgres"), &grant, &refusal, "another role"),
        (config.clone().dbname("template1").password("wrong"), &grant, &refusal, "another role"),
        (&mut config.clone(), &writable_grant, &refusal, "another role"),
        (&mut config.clone(), &Grant { proof: "00".repeat(64), ..grant.clone() }, &refusal, "not for this branch"),
    ] {
        assert_error(&open_backend(&setup, config, grant).await.err().unwrap(), expected_code, expected_message);
    }

    let setting = Setting {
        name: c"log_statement".into(),
        value: c"none".into(),
        source: 13,
        context: 5,
        role: 10,
        ..Default::default()
    };
    for (change, expected_end) in
        [(StateChange::Channels(Vec::new()), "Z"), (StateChange::Settings(vec![setting]), "E0A000")]
    {
        let mut backend = open_backend(&setup, &config, &grant).await.unwrap();
        let restoration =
            encode_message(&Restoration { key: None, must_wait_for_promotion: false, changes: vec![change] });
        let tags = backend.exchange_batch(&[(b'Q', &[RESTORE_QUERY, b"\0"].concat()), (b'd', &restoration)]).await;
        assert!(tags.ends_with(expected_end), "{tags}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn false_or_missing_report_is_named_and_does_not_outlast_a_forced_drain() {
    let setup = Setup::start().await;
    let report_blockers = |(), _: HoldConnections| async {
        let blockers = vec![ConnectionReport { backend_pid: 1, ..Default::default() }];
        Ok(SwapReport {
            blockers,
            blocker_count: usize::MAX,
            is_admitting: true,
            remaining_time: Duration::MAX,
            ..Default::default()
        })
    };
    let _links = [
        attach_mock(&setup, RpcRouter::new(()).add_handler(report_blockers)).await,
        attach_mock(&setup, RpcRouter::new(()).add_handler(|(), _: HoldConnections| std::future::pending())).await,
    ];
    let report = setup.send_call(build_hold(HoldLimits::default(), Duration::from_millis(500))).await;
    assert_eq!(report.blockers.len(), 2);
    assert!(report.blockers.iter().all(|blocker| blocker.to_string().contains("with token web")), "{report:?}");
    let limits = HoldLimits { must_roll_back: true, ..Default::default() };
    let report = setup.send_call(build_hold(limits, Duration::from_millis(500))).await;
    assert!(report.is_drained() && report.blockers.is_empty(), "{report:?}");
}
