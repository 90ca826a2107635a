//! A session's `LISTEN` registrations.

use std::ffi::{CStr, CString, c_int};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_session_protocol::StateChange;

use super::builtin::BuiltinCall;
use super::output;
use crate::errors::{FEATURE_NOT_SUPPORTED, raise_error};
use crate::postgres::locks::{NOTIFICATION_LOCK, has_queued_notifications};
use crate::postgres::sys::{self, IsTransactionState};
use crate::server::find_server;

static MAY_HAVE_CHANGED: AtomicBool = AtomicBool::new(false);
static HAS_REPORTED_CHANNELS: AtomicBool = AtomicBool::new(false);

pub fn observe_commit(event: sys::XactEvent) {
    if let Some(server) = find_server().filter(|server| event == sys::XACT_EVENT_COMMIT && !server.has_notified())
        && crate::postgres::has_transaction_id()
        && has_queued_notifications()
    {
        server.record_notification();
    }
}

pub fn record_change() {
    MAY_HAVE_CHANGED.store(true, Relaxed);
}

/// Returns the committed registrations. Unless `is_idle`, the open transaction can still commit a change.
pub fn read_channels(is_idle: bool) -> Option<StateChange> {
    // SAFETY: `pg_listening_channels` returns a set of text, and needs no transaction.
    MAY_HAVE_CHANGED.fetch_and(!is_idle, Relaxed).then(|| unsafe {
        let values = BuiltinCall::new(sys::F_PG_LISTENING_CHANNELS, None).iterate_results();
        let channels: Vec<_> = values.map(|value| CStr::from_ptr(sys::text_to_cstring(value as _)).into()).collect();
        HAS_REPORTED_CHANNELS.store(!channels.is_empty(), Relaxed);
        StateChange::Channels(channels)
    })
}

/// Runs at the end of the gateway's input. The end of the output proves nothing, because a failure causes it too.
pub fn finish_notifications(socket: c_int) {
    // SAFETY: between transactions the backend reads only its next request, and PostgreSQL makes this call after each read.
    unsafe {
        if HAS_REPORTED_CHANNELS.swap(false, Relaxed) && !sys::IsTransactionBlock() && !IsTransactionState() {
            sys::ProcessNotifyInterrupt(false);
            output::send_empty_report();
            // OpenSSL would send an alert next, and a peer that reads both at once reports only that.
            libc::shutdown(socket, libc::SHUT_WR);
            // PostgreSQL would repeat the read after `EAGAIN`.
            *libc::__errno_location() = 0;
        }
    }
}

/// Only the server knows whether another gateway has resumed its connections meanwhile.
pub fn restore_channels(channels: &[CString]) {
    if let Some(server) = find_server().filter(|_| !channels.is_empty()) {
        // SAFETY: a transaction is open, and the function copies the tag. The lock outlasts the registration at the commit.
        unsafe { sys::LockAcquire(NOTIFICATION_LOCK.as_ptr().cast(), sys::AccessShareLock, false, false) };
        if server.has_notified() {
            raise_error(sys::ERROR, FEATURE_NOT_SUPPORTED, "the connection could have missed notifications".to_owned());
        }
    }
    // SAFETY: a transaction is open, and the function copies the name.
    channels.iter().for_each(|channel| unsafe { sys::Async_Listen(channel.as_ptr()) });
}
