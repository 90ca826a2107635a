//! The only step that removes stored changes from a view. Merges and repairs both end with it.
//!
//! A layer is in use while a run of its directory has one of its keys. A merge moves a layer to its output's directory
//! only if it replaces all of the layer's keys, so no layer is in use through two directories.

use std::collections::HashSet;
use std::sync::Arc;

use super::ledger::{ObjectLedger, ObsoleteObjects};
use crate::key_range::KeyRange;
use crate::run::Run;
use crate::view::View;

/// Within `keys`, the `outputs` are equivalent to the `inputs`. They have no other keys.
pub(super) struct Replacement {
    pub keys: KeyRange,
    pub inputs: Vec<Arc<Run>>,
    pub outputs: Vec<Arc<Run>>,
}

impl Replacement {
    /// Applies all of the disjoint `replacements`, or none if the view no longer has a part that one would replace.
    pub fn apply_replacements(replacements: &[Self], view: &mut View, ledger: &mut ObjectLedger) -> bool {
        let is_current = replacements.iter().all(|replacement| replacement.find_current_inputs(view).is_some());
        if is_current {
            view.manifest_number += 1;
            replacements.iter().for_each(|replacement| replacement.replace_runs(view, ledger));
        }
        is_current
    }

    /// Other jobs may have removed other keys from the inputs.
    fn find_current_inputs(&self, view: &View) -> Option<Vec<Arc<Run>>> {
        self.inputs.iter().map(|input| view.runs.find_remainder(input, self.keys).cloned()).collect()
    }

    fn replace_runs(&self, view: &mut View, ledger: &mut ObjectLedger) {
        let inputs = self.find_current_inputs(view).expect("replacements are disjoint");
        let other_runs = view.runs.iter().filter(|run| !inputs.iter().any(|input| Arc::ptr_eq(input, run)));
        let remainders = inputs.iter().flat_map(|input| input.remove_keys(self.keys));
        view.runs = Arc::new(other_runs.chain(&self.outputs).cloned().chain(remainders).collect());

        let output_objects: Vec<_> = self.outputs.iter().flat_map(|run| run.list_cached_objects()).collect();
        ledger.adopt_objects(&output_objects);
        // The layers of a lost directory become orphans.
        let mut objects = Vec::new();
        for input in &inputs {
            let remainders = view.runs.iter().filter(|run| run.descriptor.directory == input.descriptor.directory);
            let other_ranges: Vec<_> = remainders.map(|run| run.descriptor.keys).collect();
            objects.extend(input.list_exclusive_objects(self.keys, &other_ranges));
        }
        let kept_names: HashSet<_> = output_objects.iter().map(|object| object.name).collect();
        objects.retain(|object| !kept_names.contains(&object.name));
        ledger.obsolete_objects.push_back(ObsoleteObjects {
            manifest_number: view.manifest_number,
            runs: inputs.iter().map(Arc::downgrade).collect(),
            objects,
        });
    }
}
