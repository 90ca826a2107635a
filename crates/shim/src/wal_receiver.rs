//! The settings of a standby's walreceiver. On the command line, they would also apply to subscriptions after the promotion.

#![allow(unsafe_code)]

use std::sync::Once;

use crate::postgres::{read_global, sys};
use crate::server::get_server;

/// Runs at each receive, so first during the walreceiver's login, before it reads these settings. No reload changes them.
pub fn override_settings() {
    static OVERRIDE: Once = Once::new();
    if read_global!(MyBackendType) == sys::B_WAL_RECEIVER {
        OVERRIDE.call_once(|| {
            // A replica's walreceiver then replies once for each batch, when replay has applied it, instead of three times.
            let status_interval = if get_server().is_replica() { c"0" } else { c"10s" };
            // The agent's feed sends no keepalives.
            for (name, value) in [(c"wal_receiver_timeout", c"0"), (c"wal_receiver_status_interval", status_interval)] {
                // SAFETY: both are C strings, and the values are valid.
                unsafe { sys::SetConfigOption(name.as_ptr(), value.as_ptr(), sys::PGC_SIGHUP, sys::PGC_S_OVERRIDE) };
            }
        });
    }
}
