//! Draining the gateway, and returning it to service.

use branchline_metadata::records::NodeRecord;
use branchline_rpc::calls::gateway::SyncDrain;
use tokio::io::AsyncWriteExt;
use tokio_postgres::error::SqlState;

use crate::harness::*;
use crate::raw_client::{RawClient, encode_message, receive_message};

/// Returns the gateway's client count.
async fn set_draining(setup: &Setup, is_draining: bool) -> usize {
    let nodes = setup.metadata.watch_table::<NodeRecord>().await.unwrap();
    nodes.wait_until(|nodes| nodes.get_record(&setup.gateway.name)).await;
    let modify = |node: &mut NodeRecord| {
        node.is_draining = is_draining;
        Ok(())
    };
    setup.metadata.update_record(&setup.gateway.name, modify).await.unwrap();
    setup.send_call(SyncDrain { is_draining }).await
}

#[tokio::test(flavor = "multi_thread")]
async fn draining_gateway_sends_libpq_to_the_next_host() {
    let mut setup = Setup::start().await;
    let hosts = format!("{},{}", setup.gateway.data_address.clone(), setup.start_second_gateway());
    assert_eq!(set_draining(&setup, true).await, 0);
    let error = Connection::open(&setup.build_config(WRITES_OPTION)).await.err().unwrap();
    assert_error(&error, &SqlState::CANNOT_CONNECT_NOW, "draining");

    let mut psql = setup.servers[0].build_client_command("psql");
    psql.env("PGOPTIONS", WRITES_OPTION).args(["-Xc", "insert into items values (1)"]);
    psql.arg(setup.get_uri().replace(&setup.gateway.data_address, &hosts));
    branchline_runtime::run_command(&mut psql).unwrap();

    set_draining(&setup, false).await;
    assert_eq!(setup.connect().await.query_text("select count(*) from items").await, "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_lets_a_transaction_commit_and_starts_no_other() {
    let setup = Setup::start().await;
    let mut client = RawClient::connect(&setup).await;
    client.exchange_batch(&[(b'Q', b"begin; insert into items values (1)\0")]).await;
    assert_eq!(set_draining(&setup, true).await, 1);
    setup.wait_for_counter("evicted_connections", 1).await;

    let requests = [&b"commit\0"[..], b"insert into items values (2)\0"].map(|text| encode_message(b'Q', text));
    client.0.write_all(&requests.concat()).await.unwrap();
    let mut responses = String::new();
    while let Some((tag, body)) = receive_message(&mut client.0).await {
        responses += &format!("{tag} {body};");
    }
    assert!(responses.starts_with("C COMMIT\\x00;Z I;E 57P01 "), "{responses}");
    drop(client);
    while setup.send_call(SyncDrain { is_draining: true }).await > 0 {}
    assert_eq!(setup.servers[0].run_sql("select array_agg(id) from items").unwrap(), "{1}");
}

#[tokio::test(flavor = "multi_thread")]
async fn undrain_keeps_the_connections_that_remain() {
    let setup = Setup::start().await;
    let mut idle = setup.connect().await;
    let busy = setup.connect().await;
    busy.run_sql("begin").await;
    set_draining(&setup, true).await;
    idle.assert_ended("draining").await;
    setup.wait_for_counter("evicted_connections", 2).await;
    set_draining(&setup, false).await;
    busy.run_sql("commit").await;
    assert_eq!(busy.query_text("select 1").await, "1");
}
