//! Questions about the source server, and the login of the imported one.

use std::time::Duration;

use branchline_cluster_client::ClusterClient;
use branchline_metadata::records::{FollowState, ImportRecord, ImportState, POSTGRES_MAJOR_VERSION};
use branchline_rpc::calls::import::SourceDescription;
use branchline_types::{Error, Lsn, Result, Secret};
use tokio::time::timeout;

use crate::connection::{ConnectionKind, SourceConnection, parse_column, parse_source_uri};
use crate::follow::reserve_wal;
use crate::observations::{CUTOVER_MESSAGE_PREFIX, Observer};
use crate::probes::is_source_running;
use crate::record::PROGRESS_INTERVAL;
use crate::repair::{check_imported_transactions, check_prepared_transactions};

/// It is shorter than the controller's timeout for the call.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(45);

/// Refuses a source that cannot be imported, before anything is copied.
pub async fn inspect_source(uri: &Secret) -> Result<SourceDescription> {
    // A wrong address or certificate is the likely cause, so the caller should report it instead of retrying.
    let convert_error = |error: Error| if error.is_retryable() { Error::internal(error) } else { error };
    let refuse = |reason: String| Err(Error::refused(format!("the source cannot be imported: {reason}")));
    let login = SourceConnection::connect_with(&parse_source_uri(uri)?, ConnectionKind::VersionCheck).await;
    let version = login.map(|connection| connection.server_version).map_err(convert_error)?;
    if version.split(|character: char| !character.is_ascii_digit()).next() != Some(&POSTGRES_MAJOR_VERSION.to_string())
    {
        return refuse(format!(
            "it runs PostgreSQL {version}, and only the pages of {POSTGRES_MAJOR_VERSION} can be copied; use logical \
            replication as docs/import.md describes, or upgrade it first"
        ));
    }
    let mut connection = SourceConnection::connect(uri).await.map_err(convert_error)?;
    let query = "SELECT session_user, current_setting('is_superuser'), pg_is_in_recovery(), \
        (SELECT string_agg(spcname, ', ') FROM pg_tablespace WHERE spcname NOT IN ('pg_default', 'pg_global')), \
        (SELECT setting FROM pg_settings WHERE name = 'wal_segment_size')";
    let [superuser, is_superuser, is_standby, tablespaces, segment_bytes] = connection.query_row(query).await?;
    if is_superuser != "on" {
        return refuse(format!("the role {superuser} is not a superuser"));
    } else if is_standby == "t" {
        return refuse("it is a standby; import from its primary".to_owned());
    } else if !tablespaces.is_empty() {
        return refuse(format!(
            "it has the tablespaces {tablespaces}; move their contents to pg_default and drop them"
        ));
    }
    let query = "SELECT current_setting('wal_level'), \
        current_setting('max_wal_senders')::int > (SELECT count(*) FROM pg_stat_replication), \
        current_setting('max_replication_slots')::int > (SELECT count(*) FROM pg_replication_slots)";
    let [wal_level, has_free_sender, has_free_slot] = connection.query_row(query).await?;
    if wal_level == "minimal" {
        return refuse("it has wal_level=minimal; restart it with wal_level=replica".to_owned());
    } else if has_free_sender != "t" {
        return refuse("it has no free WAL sender; raise max_wal_senders".to_owned());
    } else if has_free_slot != "t" {
        return refuse("it has no free replication slot; raise max_replication_slots".to_owned());
    }
    let password = parse_source_uri(uri)?.get_password().map(|bytes| Secret::new(String::from_utf8_lossy(bytes)));
    let [has_password] =
        connection.query_row("SELECT rolpassword IS NOT NULL FROM pg_authid WHERE rolname = session_user").await?;
    if password.is_none() && has_password == "t" {
        return refuse(format!(
            "the role {superuser} has a password, which the imported database's URIs need; add it to the URI"
        ));
    }
    Ok(SourceDescription { superuser, password, wal_segment_bytes: segment_bytes.parse().map_err(Error::internal)? })
}

/// Returns the system identifier and the timeline.
pub async fn identify_system(connection: &mut SourceConnection) -> Result<(u64, u32)> {
    let rows = connection.run_command("IDENTIFY_SYSTEM").await?;
    Ok((parse_column(rows.first(), 0)?, parse_column(rows.first(), 1)?))
}

/// Connects, and checks that the URI still leads to the history that was copied.
pub async fn reconnect_to_source(uri: &Secret, state: &FollowState) -> Result<SourceConnection> {
    let mut connection = SourceConnection::connect_for_replication(uri).await?;
    let (system_identifier, timeline) = identify_system(&mut connection).await?;
    check_identity(system_identifier, timeline, state).map(|()| connection)
}

/// Like `reconnect_to_source`, without a WAL sender.
pub async fn open_session(uri: &Secret, state: &FollowState) -> Result<SourceConnection> {
    let mut connection = SourceConnection::connect(uri).await?;
    let query = "SELECT system_identifier, timeline_id \
        FROM pg_control_system(), pg_split_walfile_name(pg_walfile_name(pg_current_wal_insert_lsn()))";
    let rows = connection.run_command(query).await?;
    check_identity(parse_column::<i64>(rows.first(), 0)? as u64, parse_column(rows.first(), 1)?, state)?;
    Ok(connection)
}

/// Returns a flushed record boundary after every change that the source has logged.
pub async fn flush_source_wal(connection: &mut SourceConnection, message_prefix: &str, content: &str) -> Result<Lsn> {
    let query = format!("SELECT pg_logical_emit_message(false, '{message_prefix}', '{content}', true)");
    parse_column(connection.run_command(&query).await?.first(), 0)
}

/// SQL cannot read the relation files of such a server.
pub async fn is_branchline_server(connection: &mut SourceConnection) -> Result<bool> {
    Ok(connection.query_row("SELECT current_setting('branchline.route_version', true) IS NOT NULL").await? == ["t"])
}

fn check_identity(system_identifier: u64, timeline: u32, state: &FollowState) -> Result<()> {
    if (system_identifier, timeline) != (state.system_identifier, state.timeline) {
        return Err(Error::refused(format!(
            "the source is now system {system_identifier} on timeline {timeline}, but system {} on timeline {} was copied",
            state.system_identifier, state.timeline
        )));
    }
    Ok(())
}

/// Returns an LSN that covers every commit that the source has acknowledged, asynchronous ones included.
pub async fn find_cutover_lsn(cluster: &ClusterClient, name: &String, is_forced: bool) -> Result<Lsn> {
    let metadata = &cluster.records.metadata;
    let import = metadata.get_required::<ImportRecord>(name).await?;
    let ImportState::Following(state) = &import.state else {
        return Err(Error::unavailable(format!("the import of {name} is not following its source")));
    };
    let (mut observer, nonce) = (Observer::new(import.branch), format!("{:032x}", rand::random::<u128>()));
    let wait_for_failure = async || loop {
        if let ImportState::Failed { message } = metadata.get_required::<ImportRecord>(name).await?.value.state {
            return Err(Error::refused(format!("the import of {name} failed: {message}")));
        }
        tokio::time::sleep(PROGRESS_INTERVAL).await;
    };
    let flush_wal = async {
        // The import would never reach the LSN of a source that does not let it follow again.
        if state.connection_error.is_some() {
            reserve_wal(&mut reconnect_to_source(&import.source_uri, state).await?).await?;
        }
        let mut connection = open_session(&import.source_uri, state).await?;
        Ok::<_, Error>((flush_source_wal(&mut connection, CUTOVER_MESSAGE_PREFIX, &nonce).await?, connection))
    };
    match flush_wal.await {
        Ok((lsn, _)) if is_forced => Ok(lsn),
        Ok((lsn, mut connection)) => {
            // The URI can lead to another history with the same identity, such as another branch. Its LSN then proves nothing.
            tokio::select! {
                () = observer.wait_for_message(nonce.as_bytes()) => {}
                result = wait_for_failure() => return result,
                () = tokio::time::sleep(FOLLOWER_TIMEOUT) => return Err(Error::unavailable(format!(
                    "the import of {name} has not received its source's WAL up to {lsn} within {FOLLOWER_TIMEOUT:?}; repeat the cutover"
                ))),
            }
            // The follower records a repair before it appends the WAL that needs it.
            let wait_for_follower = async {
                loop {
                    let import = metadata.get_required::<ImportRecord>(name).await?.value;
                    match import.state {
                        ImportState::Following(state) if state.imported_lsn < lsn => tokio::time::sleep(PROGRESS_INTERVAL).await,
                        _ => return Ok::<_, Error>(import.repairs),
                    }
                }
            };
            check_prepared_transactions(&mut connection, wait_for_follower).await.map(|()| lsn)
        }
        Err(error) if !state.is_consistent_at(state.imported_lsn) => Err(error),
        Err(_) if is_forced => Ok(state.imported_lsn),
        Err(_)
            if state.is_source_shut_down
                && !is_source_running(&import.source_uri).await
                && timeout(FOLLOWER_TIMEOUT, observer.is_source_shut_down()).await == Ok(true) =>
        {
            check_imported_transactions(cluster, &import, state.imported_lsn).await.map(|()| state.imported_lsn)
        }
        Err(error) => Err(error.add_context(format!(
            "the source may have commits after {}; let the import connect to it again, or pass --force to leave them behind",
            state.imported_lsn
        ))),
    }
}
