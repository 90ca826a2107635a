//! Serves the streams of read replicas on the agent's data port: read indexes, committed WAL and `xmin` feedback.
//!
//! No commit waits for a replica. One that reads slowly misses WAL, and gets it from the log servers.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use branchline_types::{ComputeId, Error, Result};
use branchline_wire::Scope;
use branchline_wire::asynchronous::{Connection, FrameReader, FrameWriter};
use bytes::Bytes;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use crate::agent::Agent;
use crate::compute::Compute;
use crate::primary::Primary;
use crate::replica_protocol::{HEARTBEAT_INTERVAL, ReplicaMessage, SILENCE_TIMEOUT, ServerMessage, StreamRequest};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// WAL goes out with each read index, and otherwise this often. A batch costs a replica as much CPU time as the replay of
/// ten small transactions, so one for each commit would saturate a core.
const WAL_PUSH_INTERVAL: Duration = Duration::from_millis(2);

pub async fn serve_replicas(agent: &Arc<Agent>, listener: TcpListener) -> Infallible {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => {
                let agent = agent.clone();
                tokio::spawn(async move {
                    let Err(error) = serve_stream(&agent, socket).await;
                    tracing::debug!(%error, "a replica's stream has ended");
                });
            }
            Err(error) => {
                tracing::warn!(%error, "a replica's connection was not accepted");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_stream(agent: &Agent, socket: TcpStream) -> Result<Infallible> {
    let context = &agent.cluster.context;
    let (Connection { mut reader, mut writer }, scope) =
        Connection::accept(socket, &context.cluster_secret, context.tls.as_ref()).await?;
    if scope != Scope::Node {
        return Err(Error::unauthorized("only a node can open a replica's stream"));
    }
    let request = timeout(SILENCE_TIMEOUT, reader.receive_message()).await.map_err(Error::unavailable)?;
    let StreamRequest { replica, server } = request?;
    let compute = agent.find_compute(server)?;
    let (round_sender, rounds) = watch::channel(0);
    let send_messages = async {
        let primary = loop {
            match timeout(HEARTBEAT_INTERVAL, compute.wait_for_primary()).await {
                Ok(primary) => break primary,
                Err(_) => writer.send_message(&ServerMessage::Heartbeat).await?,
            }
        };
        tokio::select! {
            result = stream_commits(&primary, rounds, &mut writer) => result,
            () = compute.wait_for_end_of(&primary) => Err(Error::unavailable("the server is no longer the primary")),
        }
    };
    tokio::select! {
        biased;
        result = receive_messages(&compute, replica, &mut reader, round_sender) => result,
        result = send_messages => result,
    }
}

async fn receive_messages(
    compute: &Compute,
    replica: ComputeId,
    reader: &mut FrameReader,
    rounds: watch::Sender<u64>,
) -> Result<Infallible> {
    loop {
        match timeout(SILENCE_TIMEOUT, reader.receive_message()).await.map_err(Error::unavailable)?? {
            ReplicaMessage::GetReadIndex { round } => drop(rounds.send_replace(round)),
            ReplicaMessage::Feedback { xmin } => compute.replica_horizons.record_feedback(replica, xmin),
        }
    }
}

async fn stream_commits(
    primary: &Primary,
    mut rounds: watch::Receiver<u64>,
    stream: &mut FrameWriter,
) -> Result<Infallible> {
    let Primary { server, writer, .. } = primary;
    let recent_wal = writer.retain_recent_wal();
    let mut sent_lsn = writer.get_committed_position().lsn;
    let (mut answered_round, mut sent_routing) = (0, None);
    let mut heartbeats = interval(HEARTBEAT_INTERVAL);
    heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    stream.queue_message(&ServerMessage::Writing(writer.get_incarnation()));
    stream.queue_message(&ServerMessage::Wal { start_lsn: sent_lsn, bytes: Bytes::new() });
    loop {
        // In this order, the LSN and the routes are from after the request, and from before any successor's first commit.
        let round = *rounds.borrow_and_update();
        let lsn = writer.get_committed_position().lsn;
        let routing = server.shared.get_routing()?;
        let has_lease = server.shared.has_lease();
        if lsn > sent_lsn {
            let bytes = recent_wal.lock().read_bytes(sent_lsn..lsn);
            let (start_lsn, bytes) = bytes.map_or((lsn, Bytes::new()), |bytes| (sent_lsn, bytes));
            stream.queue_message(&ServerMessage::Wal { start_lsn, bytes });
            sent_lsn = lsn;
        }
        if round > answered_round && has_lease {
            if sent_routing.replace(routing.clone()).is_none_or(|sent| !Arc::ptr_eq(&sent, &routing)) {
                stream.queue_message(&ServerMessage::Routes(routing.get_route_state()));
            }
            stream.queue_message(&ServerMessage::ReadIndex { round, lsn });
            answered_round = round;
        }
        stream.flush_frames().await?;
        let wait_for_batch = async {
            sleep(WAL_PUSH_INTERVAL).await;
            writer.wait_for_commit(lsn).await;
        };
        tokio::select! {
            biased;
            _ = rounds.changed() => {}
            () = wait_for_batch => {}
            () = sleep(LEASE_POLL_INTERVAL), if round > answered_round => {}
            _ = heartbeats.tick() => stream.queue_message(&ServerMessage::Heartbeat),
        }
    }
}
