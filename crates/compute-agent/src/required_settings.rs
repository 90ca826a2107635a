//! Raises the limits that a start state exceeds.
//!
//! PostgreSQL refuses to start if its slots, replication origins, prepared transactions or their locks do not fit in
//! shared memory, and only a running server can remove those. A branch starts with today's settings and any past state.

use branchline_page_protocol::ClusterState;
use branchline_postgres_format::{Prepare, SlotState};
use branchline_types::{Result, ResultExt};

#[derive(Default)]
pub struct StateRequirements {
    has_logical_slot: bool,
    slot_count: usize,
    origin_count: usize,
    prepared_count: usize,
    lock_count: usize,
    predicate_lock_count: usize,
}

impl StateRequirements {
    pub fn measure_state(state: &ClusterState, slots: &[SlotState], is_standby: bool) -> Result<Self> {
        let mut requirements = Self {
            has_logical_slot: slots.iter().any(SlotState::is_logical),
            slot_count: slots.len(),
            origin_count: state.origin_count,
            lock_count: if is_standby { state.standby_locks.len() } else { 0 },
            ..Self::default()
        };
        for file in state.files.iter().filter(|file| file.path.starts_with(Prepare::PATH_PREFIX)) {
            let counts =
                Prepare::parse(&file.contents).and_then(|prepare| prepare.count_locks()).add_context(|| &file.path)?;
            requirements.prepared_count += 1;
            requirements.lock_count += counts.lock_count;
            requirements.predicate_lock_count += counts.predicate_lock_count;
        }
        Ok(requirements)
    }

    /// Returns the settings that must override `configuration`, which is the text of the configuration files.
    pub fn list_settings(&self, configuration: &str) -> Vec<(&'static str, String)> {
        let get_limit = |name, default| find_integer(configuration, name).unwrap_or(default);
        // The lock tables also have entries for each background process, which remain for the first sessions.
        let process_count = get_limit("max_connections", 100).max(1)
            + get_limit("max_prepared_transactions", 0).max(self.prepared_count);
        // Each limit has PostgreSQL's default and the required value.
        let limits = [
            ("max_replication_slots", 10, self.slot_count),
            ("max_active_replication_origins", 10, self.origin_count),
            ("max_prepared_transactions", 0, self.prepared_count),
            ("max_locks_per_transaction", 64, self.lock_count.div_ceil(process_count)),
            ("max_pred_locks_per_transaction", 64, self.predicate_lock_count.div_ceil(process_count)),
        ];
        let exceeded_limits =
            limits.into_iter().filter(|&(name, default, required)| required > get_limit(name, default));
        let mut settings: Vec<_> = exceeded_limits.map(|(name, _, required)| (name, required.to_string())).collect();
        settings.extend(self.has_logical_slot.then(|| ("wal_level", "logical".to_owned())));
        settings
    }
}

/// Returns the last value of `name`. One that is not understood counts as 0, so that a limit is raised in doubt.
fn find_integer(configuration: &str, name: &str) -> Option<usize> {
    let mut assignments = configuration.lines().filter_map(|line| line.trim_start().split_once([' ', '\t', '=']));
    let (_, value) = assignments.rfind(|(key, _)| key.eq_ignore_ascii_case(name))?;
    let value = value.split('#').next()?.trim_matches([' ', '\t', '=', '\'', '+']).to_ascii_lowercase();
    // PostgreSQL reads C's hexadecimal and octal integers, and rounds a real number.
    let integer = match (value.strip_prefix("0x"), value.starts_with('0')) {
        (Some(digits), _) => u32::from_str_radix(digits, 16),
        (None, true) => u32::from_str_radix(&value, 8),
        (None, false) => value.parse(),
    };
    Some(integer.unwrap_or_else(|_| value.parse::<f64>().map_or(0, |real| real.round_ties_even() as u32)) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn integers_are_read_as_postgres_reads_them() {
        for (value, expected) in [("'12'", 12), ("'010'", 8), ("'0x10'", 16), ("' 2.5'", 2), ("1e2 # x", 100), ("x", 0)]
        {
            assert_eq!(find_integer(&format!("limit = 99\nLimit = {value}\n# limit = 1\n"), "limit"), Some(expected));
        }
        assert_eq!(find_integer("limits = 1", "limit"), None);
    }

    #[test]
    fn only_exceeded_limits_are_raised() {
        let requirements =
            StateRequirements { prepared_count: 2, origin_count: 3, lock_count: 6000, ..Default::default() };
        assert_eq!(requirements.list_settings("max_connections = '400'\nmax_prepared_transactions = '50'\n"), []);
        let expected = [("max_prepared_transactions", "2".to_owned()), ("max_locks_per_transaction", "500".to_owned())];
        assert_eq!(requirements.list_settings("max_connections = '10'\nmax_prepared_transactions = '0'\n"), expected);
    }
}
