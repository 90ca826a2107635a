//! The route of this connection. A gateway describes it in startup settings, which SQL cannot change. A direct connection has
//! none of them.

#![allow(unsafe_code)]

use std::ffi::{c_char, c_void};
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use crate::errors::{ADMIN_SHUTDOWN, raise_error};
use crate::postgres::{borrow_text, define_setting, finish_setting_check, sys};
use crate::server::get_server;

/// A gateway can learn of a route before the agent does.
const ROUTE_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
const ROUTE_POLL_INTERVAL: Duration = Duration::from_millis(10);
static ENDPOINT: Mutex<String> = Mutex::new(String::new());
static ROUTE_VERSION: AtomicU64 = AtomicU64::new(0);
static IS_READ_ONLY: AtomicBool = AtomicBool::new(false);
static IS_GATEWAY_CONNECTION: AtomicBool = AtomicBool::new(false);
static IS_NEW_GATEWAY_CONNECTION: AtomicBool = AtomicBool::new(false);

/// Defines a startup setting. `$parse` maps its text to `Result<T, String>`, and `$store` receives the `T`.
macro_rules! define_route_setting {
    ($name:literal, $description:literal, $parse:expr, $store:expr) => {{
        unsafe extern "C" fn check_value(value: *mut *mut c_char, _: *mut *mut c_void, _: sys::GucSource) -> bool {
            // SAFETY: PostgreSQL passes a pointer to the new value.
            let text = String::from_utf8_lossy(unsafe { borrow_text(*value) });
            text.is_empty() || finish_setting_check($parse(&*text).map(drop))
        }
        unsafe extern "C" fn assign_value(value: *const c_char, _: *mut c_void) {
            // SAFETY: PostgreSQL passes the new value.
            if let Ok(value) = $parse(&*String::from_utf8_lossy(unsafe { borrow_text(value) })) {
                $store(value);
            }
        }
        define_setting($name, $description, sys::PGC_BACKEND, 0, (Some(check_value), Some(assign_value), None));
    }};
}

fn check_branch_id(text: &str) -> Result<(), String> {
    let branch = get_server().get_routing().map_err(|error| error.message)?.branch;
    if text == branch.to_string() { Ok(()) } else { Err(format!("this server runs branch {branch}, not {text}")) }
}

fn parse_switch(text: &str) -> Result<bool, String> {
    matches!(text, "on" | "off").then_some(text == "on").ok_or_else(|| format!("{text:?} is not \"on\" or \"off\""))
}

pub fn define_settings() {
    define_route_setting!(c"branchline.branch_id", c"The branch that the gateway expects.", check_branch_id, |()| {
        IS_GATEWAY_CONNECTION.store(true, Relaxed);
        IS_NEW_GATEWAY_CONNECTION.store(true, Relaxed)
    });
    define_route_setting!(
        c"branchline.direct_branch_id",
        c"The branch that a direct client expects.",
        check_branch_id,
        |()| ()
    );
    define_route_setting!(
        c"branchline.endpoint",
        c"The endpoint through which the client connected.",
        |text: &str| Ok::<_, String>(text.to_owned()),
        |name| *ENDPOINT.lock().expect("a panic aborts") = name
    );
    define_route_setting!(
        c"branchline.route_version",
        c"The version of the endpoint's route.",
        |text: &str| text.parse::<u64>().map_err(|_| format!("{text:?} is not a route version")),
        set_route_version
    );
    define_route_setting!(c"branchline.read_only", c"Whether the endpoint refuses writes.", parse_switch, |value| {
        IS_READ_ONLY.store(value, Relaxed)
    });
}

/// Returns the connection's route version, if a gateway has routed it through the read-write endpoint.
pub fn get_writing_version() -> Option<u64> {
    let is_writing_route = !IS_READ_ONLY.load(Relaxed) && has_endpoint();
    (is_writing_route && !crate::login_origin::is_direct_client()).then(|| ROUTE_VERSION.load(Relaxed))
}

fn set_route_version(version: u64) {
    ROUTE_VERSION.store(version, Relaxed);
}

/// A later version lifts the write fence, so the agent must confirm one that a local gateway claims.
pub fn adopt_route_version(version: u64) {
    let deadline = Instant::now() + ROUTE_CONFIRMATION_TIMEOUT;
    let is_confirmed = || {
        let routing = crate::server::find_server().and_then(|server| server.get_routing().ok());
        !is_read_only_endpoint() && routing.is_some_and(|routing| routing.is_writing_route(version))
    };
    while crate::login_origin::find_state_key().is_some() && !is_confirmed() {
        if Instant::now() >= deadline {
            raise_error(sys::ERROR, ADMIN_SHUTDOWN, format!("route version {version} does not point to this branch"));
        }
        std::thread::sleep(ROUTE_POLL_INTERVAL);
    }
    set_route_version(version);
}

pub fn is_gateway_connection() -> bool {
    IS_GATEWAY_CONNECTION.load(Relaxed)
}

pub fn is_read_only_endpoint() -> bool {
    IS_READ_ONLY.load(Relaxed)
}

pub fn get_endpoint() -> String {
    ENDPOINT.lock().expect("a panic aborts").clone()
}

pub fn has_endpoint() -> bool {
    !ENDPOINT.lock().expect("a panic aborts").is_empty()
}

/// Returns true once for a gateway's connection.
pub fn take_new_gateway_connection() -> bool {
    IS_NEW_GATEWAY_CONNECTION.load(Relaxed) && IS_NEW_GATEWAY_CONNECTION.swap(false, Relaxed)
}

pub fn describe_endpoint_move() -> Option<String> {
    let (endpoint, version) = (ENDPOINT.lock().expect("a panic aborts"), ROUTE_VERSION.load(Relaxed));
    let is_current = || get_server().get_routing().is_ok_and(|routing| routing.is_route_current(&endpoint, version));
    (!endpoint.is_empty() && !is_current())
        .then(|| format!("endpoint \"{endpoint}\" has moved since route version {version}"))
}
