//! Decides the next change of one endpoint's replicas on one branch. It performs no I/O.
//!
//! The invariant: a serving replica retires only if the requested number of others serve.
//! Outdated replicas are replaced one at a time, each after its successor serves.

#[derive(Clone, Copy, Debug)]
pub struct ReplicaState {
    pub is_serving: bool,
    /// It must be replaced.
    pub is_outdated: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum ReplicaChange {
    Add,
    Retire { index: usize },
}

/// `replicas` omits those that are retiring.
pub fn choose_change(replicas: &[ReplicaState], requested_count: usize) -> Option<ReplicaChange> {
    let count_replicas = |is_serving, is_outdated| {
        replicas.iter().filter(|state| (state.is_serving, state.is_outdated) == (is_serving, is_outdated)).count()
    };
    let (starting_count, failed_count) = (count_replicas(false, false), count_replicas(false, true));
    if replicas.len() <= requested_count {
        let may_replace = failed_count > 0 || (count_replicas(true, true) > 0 && starting_count == 0);
        return (replicas.len() < requested_count || may_replace).then_some(ReplicaChange::Add);
    }
    let find_last = |is_serving, is_outdated| {
        replicas.iter().rposition(|state| (state.is_serving, state.is_outdated) == (is_serving, is_outdated))
    };
    let serving_count = replicas.len() - starting_count - failed_count;
    let is_replacing = count_replicas(true, true) > 0 && replicas.len() == requested_count + 1;
    let index = if failed_count > 0 {
        find_last(false, true)
    } else if serving_count > requested_count {
        find_last(true, true).or(find_last(true, false))
    } else {
        find_last(false, false).filter(|_| !is_replacing)
    };
    index.map(|index| ReplicaChange::Retire { index })
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn changes_converge_without_reducing_the_serving_replicas_below_the_request() {
        for seed in 0..2000 {
            let mut random = StdRng::seed_from_u64(seed);
            let requested_count = random.random_range(0..6);
            let mut replicas: Vec<_> = (0..random.random_range(0..8))
                .map(|_| ReplicaState { is_serving: random.random(), is_outdated: random.random() })
                .collect();
            let max_count = replicas.len().max(requested_count + 1);
            for _ in 0..500 {
                match choose_change(&replicas, requested_count) {
                    Some(ReplicaChange::Add) => replicas.push(ReplicaState { is_serving: false, is_outdated: false }),
                    Some(ReplicaChange::Retire { index }) => {
                        let was_serving = replicas.remove(index).is_serving;
                        let serving_count = replicas.iter().filter(|state| state.is_serving).count();
                        assert!(!was_serving || serving_count >= requested_count, "seed={seed}");
                    }
                    None => {}
                }
                assert!(replicas.len() <= max_count, "seed={seed}");
                for state in replicas.iter_mut().filter(|state| !state.is_outdated) {
                    state.is_serving |= random.random_bool(0.2);
                }
            }
            assert_eq!(replicas.len(), requested_count, "seed={seed}");
            assert!(replicas.iter().all(|state| state.is_serving && !state.is_outdated), "seed={seed}");
        }
    }
}
