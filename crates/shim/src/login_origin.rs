//! Finds out who opened a connection, before its password is checked: a gateway, a local gateway or a direct client.
//!
//! A gateway's token or a local gateway's ticket is the last parameter of the startup packet.

#![allow(unsafe_code)]

use std::env;
use std::ffi::{c_char, c_int};
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use branchline_compute_shared::ProcessClass;
use branchline_session_protocol::{
    REPORT_TOKEN_SETTING, SESSION_KEY_VARIABLE, STANDBY_LOGIN_SETTING, SessionKey, Ticket,
};
use branchline_types::Timestamp;
use rustix::net::{getpeername, getsockname};

use crate::errors::{CANNOT_CONNECT_NOW, INVALID_AUTHORIZATION, raise_error};
use crate::postgres::sys::{self, Port};
use crate::postgres::{borrow_text, is_in_recovery, read_global};
use crate::server::find_server;

const BACKUP_TIMEOUT: Duration = Duration::from_secs(30);
const BACKUP_POLL_INTERVAL: Duration = Duration::from_millis(10);

enum LoginOrigin {
    Agent,
    Gateway,
    /// With the key that seals its session's state.
    LocalGateway(SessionKey),
    DirectClient,
}

static SESSION_KEYS: OnceLock<Vec<SessionKey>> = OnceLock::new();

/// Unset in a process without a connection.
static ORIGIN: OnceLock<LoginOrigin> = OnceLock::new();

/// Whether the server was a standby when the connection's first bytes arrived, before the login read any catalog.
static WAS_STANDBY: OnceLock<bool> = OnceLock::new();

/// A direct client can claim any route in its startup packet.
pub fn is_direct_client() -> bool {
    matches!(ORIGIN.get(), Some(LoginOrigin::DirectClient))
}

pub fn find_state_key() -> Option<&'static SessionKey> {
    match ORIGIN.get()? {
        LoginOrigin::LocalGateway(key) => Some(key),
        _ => None,
    }
}

/// Runs after bytes were received on `socket`. It decides at the first SASL message, so a refused client cannot test
/// passwords.
pub fn check_login(socket: c_int) {
    let port = read_global!(MyProcPort);
    // SAFETY: the port lives as long as the process. It gets its `hba` line when the authentication begins.
    let is_authenticating =
        || unsafe { Port::sock.read_value(port) == socket && !Port::hba.read_value(port).is_null() };
    if ORIGIN.get().is_some() || port.is_null() {
        return;
    }
    let was_standby = *WAS_STANDBY.get_or_init(|| find_server().is_some() && is_in_recovery());
    if !is_authenticating() {
        return;
    }
    let origin = identify_origin(port, socket)
        .unwrap_or_else(|message| raise_error(sys::FATAL, INVALID_AUTHORIZATION, message.to_owned()));
    // On a replica, the login has waited for a read index.
    if was_standby && !find_server().is_some_and(|server| server.is_replica()) && !accepts_standby(port, &origin) {
        // The gateway's next attempt then finds a primary.
        if !matches!(origin, LoginOrigin::DirectClient) {
            crate::promotion::try_wait_for_promotion();
        }
        raise_error(sys::FATAL, CANNOT_CONNECT_NOW, "the login began before this server's promotion".to_owned());
    }
    if matches!(origin, LoginOrigin::DirectClient) {
        wait_for_backup();
    }
    let is_stopping =
        find_server().is_some_and(|server| server.get_routing().is_ok_and(|routing| routing.refuses_clients()));
    if is_stopping && !matches!(origin, LoginOrigin::Agent) {
        raise_error(sys::FATAL, CANNOT_CONNECT_NOW, "the server is stopping, because it was idle".to_owned());
    }
    if let Some(server) = find_server() {
        server.clear_termination(std::process::id());
        server.set_process_class(match origin {
            LoginOrigin::Gateway => ProcessClass::Gateway,
            LoginOrigin::DirectClient => ProcessClass::DirectClient,
            _ => ProcessClass::Other,
        });
    }
    // A swap ends a direct connection's backend without its exit callbacks, and possibly with unread output.
    if matches!(origin, LoginOrigin::Gateway | LoginOrigin::LocalGateway(_)) {
        crate::retransmission::limit_retransmission_interval(socket);
    }
    drop(ORIGIN.set(origin));
}

/// The loss of etcd would lose the commits of a branch that the metadata backup lacks. Gateways hold their own clients.
fn wait_for_backup() {
    let deadline = Instant::now() + BACKUP_TIMEOUT;
    while find_server().is_some_and(|server| server.get_routing().is_ok_and(|routing| routing.lacks_backup())) {
        if read_global!(ProcDiePending) != 0 || Instant::now() >= deadline {
            let message =
                "the metadata backup in the object store still lacks this branch, so its commits could be lost";
            raise_error(sys::FATAL, CANNOT_CONNECT_NOW, message.to_owned());
        }
        std::thread::sleep(BACKUP_POLL_INTERVAL);
    }
}

/// A standby can lack acknowledged commits, such as a new password, a new database or `NOLOGIN`.
fn accepts_standby(port: *mut Port, origin: &LoginOrigin) -> bool {
    let name = STANDBY_LOGIN_SETTING.to_bytes();
    match origin {
        LoginOrigin::Agent => true,
        LoginOrigin::DirectClient => {
            // SAFETY: the text is null, or lives as long as the process.
            let options = unsafe { borrow_text(Port::cmdline_options.read_value(port)) };
            options.split(u8::is_ascii_whitespace).any(|option| option.strip_prefix(name) == Some(b"=on"))
        }
        // The gateway's value follows any of its client's.
        _ => {
            list_startup_fields(port).chunks_exact(2).rfind(|pair| pair[0] == name).is_some_and(|pair| pair[1] == b"on")
        }
    }
}

fn identify_origin(port: *mut Port, socket: c_int) -> Result<LoginOrigin, &'static str> {
    // SAFETY: PostgreSQL never closes the socket.
    let socket = unsafe { BorrowedFd::borrow_raw(socket) };
    let own_address = getsockname(socket).map_err(|_| "the connection's socket has no address")?;
    // Only the agent can reach the Unix socket.
    let Ok(own_address) = SocketAddr::try_from(own_address) else { return Ok(LoginOrigin::Agent) };
    if let [settings @ .., name, proof] = &list_startup_fields(port)[..]
        && *name == REPORT_TOKEN_SETTING.to_bytes()
    {
        return if is_report_token(proof) { Ok(LoginOrigin::Gateway) } else { check_ticket(port, settings, proof) };
    }
    let peer_address = getpeername(socket).ok().flatten().and_then(|address| SocketAddr::try_from(address).ok());
    let has_access_rules =
        find_server().is_some_and(|server| server.get_routing().ok().is_none_or(|routing| routing.has_access_rules));
    if has_access_rules && peer_address.is_none_or(|address| address.ip() != own_address.ip()) {
        return Err("the database has access rules, so clients on other hosts must connect through a gateway");
    }
    Ok(LoginOrigin::DirectClient)
}

/// Returns the names and values, alternately, of the startup parameters that are settings.
fn list_startup_fields(port: *mut Port) -> Vec<&'static [u8]> {
    // SAFETY: the list is null, or has pointers to strings that live as long as the process.
    unsafe {
        let list = Port::guc_options.read_value(port);
        let length = if list.is_null() { 0 } else { sys::List::length.read_value(list) as usize };
        let read_field = |index| *sys::List::elements.read_value(list).cast::<*const c_char>().add(index);
        (0..length).map(|index| borrow_text(read_field(index))).collect()
    }
}

fn check_ticket(port: *mut Port, settings: &[&[u8]], text: &[u8]) -> Result<LoginOrigin, &'static str> {
    let ticket = get_session_keys().iter().find_map(|key| Ticket::parse_sealed(text, key));
    let ticket = ticket.ok_or("the gateway's token or ticket is not for this branch")?;
    if ticket.expires_at <= Timestamp::now() {
        return Err("the local gateway's ticket has expired");
    }
    let expected_settings: Vec<_> =
        ticket.settings.iter().flat_map(|(name, value)| [name.as_bytes(), value.as_bytes()]).collect();
    // SAFETY: the startup packet has been parsed, and the names live as long as the process.
    let names = unsafe {
        [Port::user_name.read_value(port), Port::database_name.read_value(port)].map(|name| borrow_text(name))
    };
    if names != [&ticket.role[..], &ticket.database] || !settings.ends_with(&expected_settings) {
        return Err("the local gateway's ticket is for another role, database or route");
    }
    Ok(LoginOrigin::LocalGateway(ticket.state_key))
}

/// Runs in the postmaster.
pub fn take_session_keys() {
    SESSION_KEYS.get_or_init(|| {
        env::var(SESSION_KEY_VARIABLE).unwrap_or_default().split(',').filter_map(SessionKey::parse_hex).collect()
    });
    // SAFETY: the postmaster has one thread.
    unsafe { env::remove_var(SESSION_KEY_VARIABLE) };
}

pub fn get_session_keys() -> &'static [SessionKey] {
    SESSION_KEYS.wait()
}

pub fn is_report_token(text: &[u8]) -> bool {
    let token = SessionKey::parse_hex(&String::from_utf8_lossy(text));
    get_session_keys().iter().any(|key| token == Some(key.derive_report_token()))
}
