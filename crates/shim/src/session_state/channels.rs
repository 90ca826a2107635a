//! A session's `LISTEN` registrations.

use std::ffi::{CStr, CString};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_session_protocol::StateChange;

use super::builtin::BuiltinCall;
use super::sys;

static MAY_HAVE_CHANGED: AtomicBool = AtomicBool::new(false);

pub fn record_change() {
    MAY_HAVE_CHANGED.store(true, Relaxed);
}

/// Returns the committed registrations. Unless `is_idle`, the open transaction can still commit a change.
pub fn read_channels(is_idle: bool) -> Option<StateChange> {
    // SAFETY: `pg_listening_channels` returns a set of text, and needs no transaction.
    MAY_HAVE_CHANGED.fetch_and(!is_idle, Relaxed).then(|| unsafe {
        let values = BuiltinCall::new(sys::F_PG_LISTENING_CHANNELS, None).iterate_results();
        StateChange::Channels(values.map(|value| CStr::from_ptr(sys::text_to_cstring(value as _)).into()).collect())
    })
}

pub fn restore_channels(channels: &[CString]) {
    // SAFETY: a transaction is open, and the function copies the name.
    channels.iter().for_each(|channel| unsafe { sys::Async_Listen(channel.as_ptr()) });
}
