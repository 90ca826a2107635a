//! Passes the calls of swaps and route changes to the attached local gateways, and adds their reports to this one's.
//!
//! A local gateway can be slow, partitioned or malicious. So no call waits longer for it than for this gateway's own
//! connections, none fails because of it, and its report counts only as much as a client's open transaction.

use std::sync::Arc;
use std::time::Duration;

use branchline_rpc::Call;
use branchline_rpc::calls::gateway::*;
use branchline_types::{DatabaseId, Result};
use futures::future::join_all;

use super::attachment::Attachment;
use crate::Gateway;
use crate::control::{ATTACH_TIMEOUT, ROUTE_DRAIN_TIMEOUT};

/// The link's round trip. It is less than the margin that an agent allows for the reply to `HoldConnections`.
const TRANSIT_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_REPORTED_COUNT: usize = 10_000;
const MAX_NAMED_CONNECTIONS: usize = 20;
const MAX_REPORTED_TEXT_BYTES: usize = 200;
const MAX_COMPLETED_COUNT: u64 = 1 << 40;
const MAX_REPORTED_DURATION: Duration = Duration::from_hours(24);

pub trait ForwardedCall: Call + Clone + Sync {
    /// Returns the call's database, and how long its handler can wait.
    fn get_scope(&self) -> (DatabaseId, Duration);

    fn merge_response(&self, _total: &mut Self::Response, _source: &Attachment, _response: Result<Self::Response>) {}
}

pub async fn forward_call<C: ForwardedCall, F: Future<Output = Result<C::Response>>>(
    gateway: Arc<Gateway>,
    call: C,
    handler: fn(Arc<Gateway>, C) -> F,
) -> Result<C::Response> {
    let (database, duration) = call.get_scope();
    let attachments = gateway.attachments.list_followers(database);
    let forwarded = join_all(attachments.iter().map(|found| found.link.send_call(&call, duration + TRANSIT_TIMEOUT)));
    let (responses, total) = tokio::join!(forwarded, handler(gateway, call.clone()));
    let mut total = total?;
    for (attachment, response) in attachments.iter().zip(responses) {
        call.merge_response(&mut total, attachment, response);
    }
    Ok(total)
}

impl Attachment {
    fn describe_origin(&self) -> String {
        format!("local gateway at {} with token {}", self.address, self.token.name)
    }

    fn limit_report(&self, report: SwapReport) -> SwapReport {
        let limit_text =
            |text: String| text[..text.floor_char_boundary(MAX_REPORTED_TEXT_BYTES)].replace(char::is_control, " ");
        let limit_connections = |connections: Vec<ConnectionReport>| {
            let limit_connection = |connection: ConnectionReport| ConnectionReport {
                client_address: self.describe_origin(),
                role: limit_text(connection.role),
                application_name: limit_text(connection.application_name),
                reason: limit_text(connection.reason),
                ..connection
            };
            connections.into_iter().take(MAX_NAMED_CONNECTIONS).map(limit_connection).collect()
        };
        SwapReport {
            connection_count: report.connection_count.min(MAX_REPORTED_COUNT),
            listener_count: report.listener_count.min(MAX_REPORTED_COUNT),
            reader_pids: report.reader_pids.into_iter().take(MAX_REPORTED_COUNT).collect(),
            lock_transfer_count: report.lock_transfer_count.min(MAX_REPORTED_COUNT),
            completed_count: report.completed_count.min(MAX_COMPLETED_COUNT),
            // It follows from the call, so this gateway's own report has it.
            is_admitting: false,
            blocker_count: report.blocker_count.min(MAX_REPORTED_COUNT),
            suspect_count: report.suspect_count.min(report.blocker_count).min(MAX_REPORTED_COUNT),
            blockers: limit_connections(report.blockers),
            oldest_age: report.oldest_age.min(MAX_REPORTED_DURATION),
            upper_quartile_age: report.upper_quartile_age.min(MAX_REPORTED_DURATION),
            remaining_time: report.remaining_time.min(MAX_REPORTED_DURATION),
            unmovable: limit_connections(report.unmovable),
            direct_connections: Vec::new(),
            unprepared_count: report.unprepared_count.min(MAX_REPORTED_COUNT),
            // It would delay a forced swap too.
            queued_count: 0,
            unprepared: limit_connections(report.unprepared),
        }
    }
}

impl ForwardedCall for HoldConnections {
    fn get_scope(&self) -> (DatabaseId, Duration) {
        (self.branch.get_database(), self.timeout)
    }

    fn merge_response(&self, total: &mut SwapReport, source: &Attachment, response: Result<SwapReport>) {
        let mut report = match response {
            Ok(report) => source.limit_report(report),
            Err(_) if source.link.is_closed() => return,
            // It may only be slow, and have open transactions. If it is gone, its link ends after the missed heartbeats.
            Err(_) => {
                let blocker = ConnectionReport {
                    client_address: source.describe_origin(),
                    reason: "it does not answer".to_owned(),
                    ..Default::default()
                };
                let mut report = SwapReport { blockers: vec![blocker], ..Default::default() };
                report.add_blocker(MAX_PREDICTABLE_DURATION * 2, Duration::ZERO);
                report
            }
        };
        // The agent terminates the backends that the last report names, which can be those of any other client.
        if self.limits.must_roll_back || report.blocker_count == 0 {
            report.unmovable.append(&mut report.blockers);
            report = SwapReport {
                blocker_count: 0,
                suspect_count: 0,
                upper_quartile_age: Duration::ZERO,
                oldest_age: Duration::ZERO,
                remaining_time: Duration::ZERO,
                ..report
            };
        }
        total.add_report(report);
    }
}

impl ForwardedCall for PrepareSwap {
    fn get_scope(&self) -> (DatabaseId, Duration) {
        (self.branch.get_database(), PREPARE_TIMEOUT)
    }

    fn merge_response(&self, total: &mut SwapReport, source: &Attachment, response: Result<SwapReport>) {
        total.add_report(source.limit_report(response.unwrap_or_default()));
    }
}

impl ForwardedCall for WaitForBackends {
    fn get_scope(&self) -> (DatabaseId, Duration) {
        (self.branch.get_database(), self.timeout)
    }

    fn merge_response(&self, total: &mut SwapReport, source: &Attachment, response: Result<SwapReport>) {
        total.add_report(source.limit_report(response.unwrap_or_default()));
    }
}

impl ForwardedCall for GetClientImpact {
    fn get_scope(&self) -> (DatabaseId, Duration) {
        (self.branch.get_database(), Self::TIMEOUT)
    }

    fn merge_response(&self, total: &mut ClientImpact, source: &Attachment, response: Result<ClientImpact>) {
        let ClientImpact { longest_wait, rolled_back, refused } = response.unwrap_or_default();
        let limit_list = |unmovable| source.limit_report(SwapReport { unmovable, ..Default::default() }).unmovable;
        total.add_impact(ClientImpact {
            longest_wait: longest_wait.min(MAX_REPORTED_DURATION),
            rolled_back: limit_list(rolled_back),
            refused: limit_list(refused),
        });
    }
}

impl ForwardedCall for AttachListeners {
    fn get_scope(&self) -> (DatabaseId, Duration) {
        (self.branch.get_database(), ATTACH_TIMEOUT)
    }

    fn merge_response(&self, total: &mut Self::Response, source: &Attachment, response: Result<Self::Response>) {
        let report = SwapReport { unmovable: response.unwrap_or_default(), ..Default::default() };
        total.extend(source.limit_report(report).unmovable);
    }
}

impl ForwardedCall for WaitForFinalTypes {
    fn get_scope(&self) -> (DatabaseId, Duration) {
        (self.branch.get_database(), Self::TIMEOUT)
    }

    fn merge_response(&self, is_pending: &mut bool, _: &Attachment, response: Result<bool>) {
        *is_pending |= response.unwrap_or(false);
    }
}

macro_rules! forward_notifications {
    ($($call:ty: |$value:ident| $scope:expr;)*) => {
        $(impl ForwardedCall for $call {
            fn get_scope(&self) -> (DatabaseId, Duration) {
                let $value = self;
                $scope
            }
        })*
    };
}

forward_notifications! {
    PrepareRoute: |call| (call.current_branch.get_database(), PREPARE_TIMEOUT);
    SyncRoute: |call| (call.database, ROUTE_DRAIN_TIMEOUT);
    PacePreparations: |call| (call.branch.get_database(), Duration::ZERO);
    ResumeConnections: |call| (call.branch.get_database(), Duration::ZERO);
    TransferReaderLocks: |call| (call.branch.get_database(), Duration::ZERO);
    CancelSwap: |call| (call.branch.get_database(), Duration::ZERO);
}
