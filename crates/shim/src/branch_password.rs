//! Accepts the superuser's password for this branch, after PostgreSQL has found that a SCRAM proof is not of the stored one.

#![allow(unsafe_code)]

use std::cell::RefCell;
use std::ffi::{c_char, c_int};
use std::ptr::{with_exposed_provenance, with_exposed_provenance_mut};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use branchline_compute_shared::{BranchLogin, derive_verifier, verify_scram_proof};
use branchline_types::Result;

use crate::errors::{INVALID_AUTHORIZATION, raise_error};
use crate::interception::{Call, Interception, define_interceptions, intercept_method};
use crate::login_origin::is_direct_client;
use crate::postgres::sys::{self, Port};
use crate::postgres::{allocate_text, borrow_text, is_in_recovery, read_global};
use crate::server::{find_server, get_server};

const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
const CHECK_POLL_INTERVAL: Duration = Duration::from_millis(2);

static METHODS: &[Interception] = define_interceptions! {
    start_exchange => [scram_init],
    continue_exchange => [scram_exchange],
};
/// In the order of `METHODS`.
const METHOD_OFFSETS: [usize; 2] = [sys::SASL_INIT_METHOD_OFFSET, sys::SASL_EXCHANGE_METHOD_OFFSET];

#[derive(Default)]
struct Exchange {
    /// Empty if the role has no valid password.
    stored_verifier: String,
    client_first: Vec<u8>,
    server_first: Vec<u8>,
}

thread_local!(static EXCHANGE: RefCell<Exchange> = RefCell::default());

static USES_BRANCH_PASSWORD: AtomicBool = AtomicBool::new(false);

pub fn install_hooks() -> Result<()> {
    for (interception, offset) in METHODS.iter().zip(METHOD_OFFSETS) {
        // SAFETY: the table is a constant, and has a function at each offset.
        unsafe { intercept_method((&raw const sys::pg_be_scram_mech).expose_provenance() + offset, interception) }?;
    }
    Ok(())
}

fn start_exchange(call: Call) -> usize {
    // SAFETY: the third argument is null, or the role's stored password.
    let stored_verifier = unsafe { borrow_text(with_exposed_provenance(call.arguments[2])) };
    EXCHANGE.with_borrow_mut(|exchange| exchange.stored_verifier = String::from_utf8_lossy(stored_verifier).into());
    call.run_original()
}

/// PostgreSQL raises an error for a malformed message, a wrong nonce or a wrong channel binding. So a failure is only a wrong proof.
fn continue_exchange(call: Call) -> usize {
    let result = call.run_original() as c_int;
    let [_, input, _, output, output_length, _] = call.arguments;
    let output = with_exposed_provenance_mut::<*mut c_char>(output);
    // SAFETY: both are null or end with a NUL, and PostgreSQL has checked that `input` has no other.
    let (input, reply) = unsafe { (borrow_text(with_exposed_provenance(input)), borrow_text(output.read())) };
    if result == sys::PG_SASL_EXCHANGE_CONTINUE {
        EXCHANGE
            .with_borrow_mut(|exchange| (exchange.client_first, exchange.server_first) = (input.into(), reply.into()));
    } else if result == sys::PG_SASL_EXCHANGE_FAILURE
        && let Some(server_final) = verify_branch_proof(&EXCHANGE.take(), input)
    {
        register_session();
        // SAFETY: they point to the caller's variables.
        unsafe {
            output.write(allocate_text(&server_final));
            with_exposed_provenance_mut::<c_int>(output_length).write(server_final.len() as c_int);
        }
        return sys::PG_SASL_EXCHANGE_SUCCESS as usize;
    }
    result as usize
}

fn register_session() {
    extern "C" fn handle_exit(_: c_int, _: sys::Datum) {
        get_server().set_uses_branch_password(false);
    }

    // SAFETY: the callback ignores its arguments.
    unsafe { sys::on_proc_exit(Some(handle_exit), 0) };
    get_server().set_uses_branch_password(true);
    USES_BRANCH_PASSWORD.store(true, Relaxed);
    check_session_password();
}

/// Ends a session of the branch's password once the branch has served production.
pub fn check_session_password() {
    if USES_BRANCH_PASSWORD.load(Relaxed)
        && !read_global!(proc_exit_inprogress)
        && get_server().get_routing().is_ok_and(|routing| routing.has_had_writes())
    {
        let message = "the connection has a test branch's password, and the endpoint \"writes\" has moved to that \
                       branch; run `branchline uri` again";
        raise_error(sys::FATAL, INVALID_AUTHORIZATION, message.to_owned());
    }
}

fn verify_branch_proof(exchange: &Exchange, client_final: &[u8]) -> Option<String> {
    let verifier = find_branch_verifier(&exchange.stored_verifier)?;
    verify_scram_proof(&verifier, [&exchange.client_first, &exchange.server_first, client_final])
}

fn find_branch_verifier(stored_verifier: &str) -> Option<String> {
    // SAFETY: the startup packet has been parsed, and the name lives as long as the process.
    let role = unsafe { borrow_text(Port::user_name.read_value(read_global!(MyProcPort))) };
    let deadline = Instant::now() + CHECK_TIMEOUT;
    loop {
        let routing = find_server()?.get_routing().ok()?;
        let BranchLogin { password, check, .. } =
            routing.branch_login.as_ref().filter(|login| login.role.as_bytes() == role)?;
        match check {
            Some(check)
                if check.stored_verifier.as_ref().is_some_and(|text| text.expose_value() == stored_verifier) =>
            {
                return Some(check.branch_verifier.as_ref()?.expose_value().to_owned());
            }
            // This is a swap's replacement or a new primary. The gateway's keys fit only the salt that was checked for it.
            None if !is_direct_client() => return derive_verifier(stored_verifier, password.expose_value()),
            // The agent makes its first check as it publishes a primary's address.
            None if !is_in_recovery() && Instant::now() < deadline && read_global!(ProcDiePending) == 0 => {
                std::thread::sleep(CHECK_POLL_INTERVAL)
            }
            _ => return None,
        }
    }
}
