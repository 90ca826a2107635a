//! An exhaustive model check of branch creation against cleanup.
//!
//! `pins` decides which LSNs cleanup may discard, and `objects` how a shard's owners then delete objects. They meet in
//! one step: a merge that drops those LSNs. A step is one request to etcd or the object store. Any actor can stop for
//! ever, or crash and start again, between any two steps. `BRANCHLINE_LONG_MODEL_CHECK=1` adds larger configurations.
//! `recovery` adds the two ways in which a shard goes back in time: a repair, and a restore of the metadata backup.

mod objects;
mod pins;
mod recovery;

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::fmt::Debug;
use std::hash::Hash;

use foldhash::HashMap;

/// The states that follow one state, each with the name of its step.
type Steps<S> = Vec<(&'static str, S)>;

trait Model: Debug {
    type State: Copy + Eq + Hash;

    fn build_initial_state(&self) -> Self::State;

    fn list_steps(&self, state: &Self::State) -> Steps<Self::State>;

    fn find_violation(&self, state: &Self::State) -> Option<&'static str>;
}

fn add_step<S: Copy>(steps: &mut Steps<S>, name: &'static str, mut state: S, modify: impl FnOnce(&mut S)) {
    modify(&mut state);
    steps.push((name, state));
}

/// Returns the number of states, or a shortest trace that ends with a violation.
fn explore_states<M: Model>(model: &M) -> Result<usize, Vec<&'static str>> {
    let initial_state = model.build_initial_state();
    let mut predecessors = HashMap::from_iter([(initial_state, None)]);
    let mut queue = VecDeque::from([initial_state]);
    while let Some(mut state) = queue.pop_front() {
        if let Some(violation) = model.find_violation(&state) {
            let mut trace = vec![violation];
            while let Some((step, predecessor)) = predecessors[&state] {
                trace.insert(0, step);
                state = predecessor;
            }
            return Err(trace);
        }
        for (step, successor) in model.list_steps(&state) {
            if let Entry::Vacant(entry) = predecessors.entry(successor) {
                entry.insert(Some((step, state)));
                queue.push_back(successor);
            }
        }
    }
    Ok(predecessors.len())
}

fn expect_no_violation<M: Model>(default_models: &[M], long_models: &[M]) {
    let is_long = std::env::var_os("BRANCHLINE_LONG_MODEL_CHECK").is_some();
    for model in default_models.iter().chain(long_models.iter().filter(|_| is_long)) {
        let state_count = explore_states(model).unwrap_or_else(|trace| panic!("{model:?}: {trace:#?}"));
        println!("{model:?}: state_count={state_count}");
    }
}

fn expect_violation(model: &impl Model) {
    let trace = explore_states(model).err().unwrap_or_else(|| panic!("{model:?} has no violation"));
    println!("{model:?}: {trace:?}");
}
