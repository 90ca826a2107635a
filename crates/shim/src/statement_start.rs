//! The checks that precede every statement, in their order.

use branchline_compute_shared::PageReader;

use crate::admission::{check_route, follows_internal_commit, is_admitted, is_reading_session_state};
use crate::errors::take_io_error;
use crate::files::use_page_reader;
use crate::lease::{check_login_input, check_snapshot_lease};
use crate::postgres::{has_failed_transaction, is_in_recovery, is_serving_client, read_global, sys};
use crate::read_only::enforce_read_only;
use crate::route::take_new_gateway_connection;
use crate::server::get_server;
use crate::{outcome, release};

/// `has_old_snapshot` tells whether the statement needs no new snapshot, and so may run on a replaced server.
pub fn admit_statement(has_old_snapshot: impl Fn() -> bool) {
    crate::branch_password::check_session_password();
    crate::job_gate::begin_job();
    crate::outbound::shut_down_revoked_sockets();
    take_io_error();
    crate::late_cancellation::resume_cancellation();
    if !has_failed_transaction() && (get_server().has_lease() || !has_old_snapshot()) {
        check_snapshot_lease();
    }
    release::begin_statement();
    crate::read_only::take_simulated_recovery();
    prepare_spare_backend();
    crate::session_state::discard_outdated_sequence_caches(get_server().get_sequence_advance_count());
    check_login_input();
    if release::refuses_new_snapshots() && is_admitted() && !has_failed_transaction() && !has_old_snapshot() {
        release::refuse_statement();
    }
    if (!is_admitted() || follows_internal_commit()) && !has_failed_transaction() {
        crate::replica::admission::renew_routes();
    }
    enforce_read_only();
    check_route();
    outcome::record_execution();
}

/// A fast-path call passes no statement hook. It is the only request that runs a function without a query text.
pub fn admit_function_call() {
    crate::job_gate::begin_job();
    let is_request = read_global!(MyBackendType) == sys::B_BACKEND && !read_global!(proc_exit_inprogress);
    if is_request && read_global!(debug_query_string).is_null() {
        admit_statement(|| false);
    }
}

/// After a swap, a failover or a route change, all moved connections start their work at once. Their handshakes with the
/// page servers would queue behind each other, each while its backend holds buffer locks that the others need.
fn prepare_spare_backend() {
    if take_new_gateway_connection() && is_serving_client() && (is_in_recovery() || is_reading_session_state()) {
        use_page_reader(PageReader::open_connections);
    }
}
