//! A client that changes its session's state, and reads it back while the connection moves between servers.

use rand::RngExt;
use rand::rngs::StdRng;

use super::Clients;
use super::connection::Connection;
use crate::history::{ClientError, Event, SessionCheck, SessionState};

/// In one of this many sessions the client takes an advisory lock, which cannot move.
const MEAN_SESSIONS_PER_LOCK: u32 = 4;
const MEAN_CHECKS_PER_SESSION: u32 = 100;

impl Clients {
    pub async fn run_state_session(&self, connection: &Connection, random: &mut StdRng) -> Result<(), ClientError> {
        let has_lock = random.random_ratio(1, MEAN_SESSIONS_PER_LOCK);
        let mut expected =
            SessionState { custom_setting: 0, work_mem: 64, prepared_value: 0, has_role: false, has_lock };
        connection.execute_sql("SET checker.value = 0; SET work_mem = 64; PREPARE read_value AS SELECT 0").await?;
        if has_lock {
            connection.execute_sql("SELECT pg_advisory_lock_shared(1)").await?;
        }
        let mut previous_pid = None;
        // The pauses are on both sides of the delay after which a gateway reads a changed state.
        while self.sleep_randomly(random, 0..300).await && !random.random_ratio(1, MEAN_CHECKS_PER_SESSION) {
            if random.random_bool(0.5) {
                connection.execute_sql(&choose_change(&mut expected, random)).await?;
                continue;
            }
            let (actual, pid) = connection.read_session_state().await?;
            let has_moved = previous_pid.replace(pid).is_some_and(|previous_pid| previous_pid != pid);
            let check = SessionCheck { expected, actual, has_moved, time: self.recorder.get_time() };
            self.recorder.record_event(Event::SessionCheck(check));
        }
        Ok(())
    }
}

/// Returns a query, and applies its effect to `state`.
fn choose_change(state: &mut SessionState, random: &mut StdRng) -> String {
    let value = random.random_range(64..100_000);
    match random.random_range(0..7) {
        0 => {
            state.custom_setting = value;
            format!("SET checker.value = {value}")
        }
        1 => {
            state.custom_setting = value;
            format!("SELECT set_config('checker.value', '{value}', false)")
        }
        2 => {
            state.work_mem = value;
            format!("SET work_mem = {value}")
        }
        3 => {
            state.prepared_value = value;
            format!("DEALLOCATE read_value; PREPARE read_value AS SELECT {value}")
        }
        4 => {
            state.has_role = !state.has_role;
            if state.has_role { "SET ROLE pg_monitor" } else { "RESET ROLE" }.to_owned()
        }
        5 => format!("BEGIN; SET checker.value = {value}; SET work_mem = {value}; ROLLBACK"),
        _ => format!("BEGIN; SET LOCAL checker.value = {value}; COMMIT"),
    }
}
