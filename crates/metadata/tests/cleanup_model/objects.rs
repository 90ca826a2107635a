//! Publication of manifests, and deletion of layers and archived WAL, by a branch's current and stale shard owners.
//!
//! A restart takes a new generation, so a crash is a move whose old owner takes no further step. A stale owner never
//! learns that it is stale, except from a failed transaction.

use crate::{Model, Steps, add_step, expect_no_violation, expect_violation};

const MAX_OWNER_COUNT: usize = 4;
/// Shard 0 can be split into shards 1 and 2.
const SHARD_COUNT: usize = 3;
const MAX_UPLOADS_PER_OWNER: u8 = 3;

/// Owner `n` names the layers from bit `n * MAX_UPLOADS_PER_OWNER`. The highest bit is the first state's layer.
type Layers = u16;
const FIRST_LAYER: Layers = 1 << 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    PublishWithoutGeneration,
    PublishWithoutPreviousManifest,
    DeleteBeforePublication,
    /// The orphan scan neither skips later generations nor publishes before it deletes.
    DeleteWithoutGeneration,
    DeleteLayersFromBeforeSplit,
    ScanWithoutSiblingManifest,
    DeleteWalForOneShard,
}

#[derive(Clone, Copy, Debug)]
enum Assignment {
    Move { shard: u8 },
    Split,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Manifest {
    layers: Layers,
    durable_lsn: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Publication {
    previous: Manifest,
    next: Manifest,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Owner {
    shard: u8,
    /// The last manifest that it knows to be published, and its own state. `None` until it has loaded a manifest.
    view: Option<Publication>,
    upload_count: u8,
    /// Deletable after the next publication that starts.
    obsolete_layers: Layers,
    /// With the layers that it makes deletable.
    publication: Option<(Publication, Layers)>,
    deletable_layers: Layers,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    stored_layers: Layers,
    manifests: [Option<Manifest>; SHARD_COUNT],
    /// The index of each current shard's owner, which serves as its generation.
    shard_map: [Option<u8>; SHARD_COUNT],
    assignment_count: u8,
    owners: [Option<Owner>; MAX_OWNER_COUNT],
    /// A transaction that timed out, and can still take effect.
    delayed_publication: Option<(u8, Publication)>,
    /// What a controller computed from the shard map and the manifests.
    wal_limit: u8,
    first_wal_lsn: u8,
}

impl State {
    fn find_manifest(&self, shard: usize) -> Manifest {
        self.manifests[shard].or(self.manifests[0]).expect("shard 0 has a manifest")
    }

    fn iterate_current_manifests(&self) -> impl Iterator<Item = Manifest> {
        (0..SHARD_COUNT).filter(|&shard| self.shard_map[shard].is_some()).map(|shard| self.find_manifest(shard))
    }

    fn get_owner(&mut self, index: usize) -> &mut Owner {
        self.owners[index].as_mut().expect("the owner was assigned")
    }

    fn is_current(&self, index: usize) -> bool {
        self.shard_map.contains(&Some(index as u8))
    }

    fn assign_shard(&mut self, shard: u8) {
        let index = self.owners.iter().flatten().count();
        self.owners[index] = Some(Owner { shard, ..Owner::default() });
        self.shard_map[usize::from(shard)] = Some(index as u8);
    }

    /// Returns the names that `shard` uses in the generations up to `max_index`.
    fn select_names(&self, shard: u8, max_index: usize) -> Layers {
        let indexes = (0..=max_index).filter(|&index| self.owners[index].is_some_and(|owner| owner.shard == shard));
        let names = indexes.map(|index| ((1 << MAX_UPLOADS_PER_OWNER) - 1) << (index as u8 * MAX_UPLOADS_PER_OWNER));
        names.fold(if shard == 0 { FIRST_LAYER } else { 0 }, |all, names| all | names)
    }
}

#[derive(Debug)]
struct ObjectModel {
    assignments: &'static [Assignment],
    /// The flushes and merges of all owners together.
    upload_count: u8,
    defect: Option<Defect>,
}

impl ObjectModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    /// Returns whether the transaction's conditions held.
    fn commit_publication(&self, state: &mut State, index: usize, Publication { previous, next }: Publication) -> bool {
        let shard = usize::from(state.get_owner(index).shard);
        let is_accepted = (state.is_current(index) || self.has_defect(Defect::PublishWithoutGeneration))
            && (state.find_manifest(shard) == previous || self.has_defect(Defect::PublishWithoutPreviousManifest));
        if is_accepted {
            state.manifests[shard] = Some(next);
        }
        is_accepted
    }

    fn add_upload_steps(&self, state: State, index: usize, owner: Owner, view: Publication, steps: &mut Steps<State>) {
        let total_count: u8 = state.owners.iter().flatten().map(|owner| owner.upload_count).sum();
        if total_count == self.upload_count || owner.upload_count == MAX_UPLOADS_PER_OWNER {
            return;
        }
        let layer = 1 << (index as u8 * MAX_UPLOADS_PER_OWNER + owner.upload_count);
        let flushed = Manifest { layers: view.next.layers | layer, durable_lsn: view.next.durable_lsn + 1 };
        for (name, next) in [("flush a layer", flushed), ("merge all layers", Manifest { layers: layer, ..view.next })]
        {
            let mut replaced_layers = view.next.layers & !next.layers;
            if !self.has_defect(Defect::DeleteLayersFromBeforeSplit) {
                replaced_layers &= state.select_names(owner.shard, index);
            }
            add_step(steps, name, state, |state| {
                state.stored_layers |= layer;
                let owner = state.get_owner(index);
                (owner.view, owner.upload_count) = (Some(Publication { next, ..view }), owner.upload_count + 1);
                match self.has_defect(Defect::DeleteBeforePublication) {
                    true => owner.deletable_layers |= replaced_layers,
                    false => owner.obsolete_layers |= replaced_layers,
                }
            });
        }
    }

    fn add_publication_steps(
        &self,
        state: State,
        index: usize,
        owner: Owner,
        view: Publication,
        steps: &mut Steps<State>,
    ) {
        let Some((publication, released_layers)) = owner.publication else {
            if view.previous != view.next || owner.obsolete_layers != 0 {
                let owner = Owner { publication: Some((view, owner.obsolete_layers)), obsolete_layers: 0, ..owner };
                add_step(steps, "start a publication", state, |state| state.owners[index] = Some(owner));
            }
            return;
        };
        if state.delayed_publication.is_none() {
            let delayed = Some((index as u8, publication));
            add_step(steps, "time out a publication", state, |state| state.delayed_publication = delayed);
        }
        add_step(steps, "publish a manifest", state, |state| {
            let is_published = state.is_current(index) && state.find_manifest(owner.shard.into()) == publication.next;
            if is_published || self.commit_publication(state, index, publication) {
                let view = Some(Publication { previous: publication.next, ..view });
                let deletable_layers = owner.deletable_layers | released_layers;
                state.owners[index] = Some(Owner { view, publication: None, deletable_layers, ..owner });
            }
        });
    }

    /// Listing earlier than this would only find fewer layers, because a name is never used again.
    fn add_scan_steps(&self, state: State, index: usize, owner: Owner, view: Publication, steps: &mut Steps<State>) {
        let pending_layers = owner.publication.map_or(0, |(publication, released)| publication.next.layers | released);
        let unused_layers = state.stored_layers & !(view.previous.layers | view.next.layers | pending_layers);
        add_step(steps, "find the shard's orphans", state, |next| {
            match self.has_defect(Defect::DeleteWithoutGeneration) {
                true => {
                    next.get_owner(index).deletable_layers |=
                        unused_layers & state.select_names(owner.shard, MAX_OWNER_COUNT - 1)
                }
                false => {
                    next.get_owner(index).obsolete_layers |= unused_layers & state.select_names(owner.shard, index)
                }
            }
        });
        if owner.shard != 0 && state.is_current(index) {
            let manifests =
                state.iterate_current_manifests().filter(|_| !self.has_defect(Defect::ScanWithoutSiblingManifest));
            let orphans = manifests.fold(unused_layers & state.select_names(0, index), |all, used| all & !used.layers);
            add_step(steps, "find the retired shard's orphans", state, |state| {
                state.get_owner(index).deletable_layers |= orphans
            });
        }
    }

    fn add_owner_steps(&self, state: State, index: usize, owner: Owner, steps: &mut Steps<State>) {
        let Some(view) = owner.view else {
            let manifest = state.find_manifest(owner.shard.into());
            let view = Some(Publication { previous: manifest, next: manifest });
            return add_step(steps, "load the manifest", state, |state| state.get_owner(index).view = view);
        };
        self.add_upload_steps(state, index, owner, view, steps);
        self.add_publication_steps(state, index, owner, view, steps);
        self.add_scan_steps(state, index, owner, view, steps);
        // A crash in the middle deletes a subset, which is safe if the whole set is.
        add_step(steps, "delete layers", state, |state| {
            state.stored_layers &= !std::mem::take(&mut state.get_owner(index).deletable_layers)
        });
    }
}

impl Model for ObjectModel {
    type State = State;

    fn build_initial_state(&self) -> State {
        State {
            stored_layers: FIRST_LAYER,
            manifests: [Some(Manifest { layers: FIRST_LAYER, durable_lsn: 0 }), None, None],
            shard_map: [Some(0), None, None],
            assignment_count: 0,
            owners: [Some(Owner::default()), None, None, None],
            delayed_publication: None,
            wal_limit: 0,
            first_wal_lsn: 0,
        }
    }

    fn list_steps(&self, &state: &State) -> Steps<State> {
        let mut steps = Vec::new();
        for (index, owner) in state.owners.into_iter().flatten().enumerate() {
            self.add_owner_steps(state, index, owner, &mut steps);
        }
        if let Some((index, publication)) = state.delayed_publication {
            add_step(&mut steps, "deliver a delayed publication", state, |state| {
                self.commit_publication(state, index.into(), publication);
                state.delayed_publication = None;
            });
        }
        let assigned = State { assignment_count: state.assignment_count + 1, ..state };
        match self.assignments.get(usize::from(state.assignment_count)) {
            Some(&Assignment::Move { shard }) => {
                add_step(&mut steps, "move a shard", assigned, |state| state.assign_shard(shard))
            }
            Some(Assignment::Split) => add_step(&mut steps, "split the shard", assigned, |state| {
                state.shard_map[0] = None;
                [1, 2].into_iter().for_each(|shard| state.assign_shard(shard));
            }),
            None => {}
        }
        let lsns = state.iterate_current_manifests().map(|manifest| manifest.durable_lsn);
        let wal_limit = if self.has_defect(Defect::DeleteWalForOneShard) { lsns.max() } else { lsns.min() };
        add_step(&mut steps, "read the manifests", state, |state| {
            state.wal_limit = wal_limit.expect("there is a shard")
        });
        add_step(&mut steps, "delete archived WAL", state, |state| {
            state.first_wal_lsn = state.first_wal_lsn.max(state.wal_limit)
        });
        steps
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let current_owners = state.shard_map.iter().flatten().filter_map(|&index| state.owners[usize::from(index)]);
        let views = current_owners.filter_map(|owner| owner.view).map(|view| view.next);
        state.iterate_current_manifests().chain(views).find_map(|manifest| {
            if manifest.layers & !state.stored_layers != 0 {
                Some("a published manifest or a current owner names a deleted layer")
            } else {
                (manifest.durable_lsn < state.first_wal_lsn).then_some("WAL that a shard must ingest is deleted")
            }
        })
    }
}

const MOVE: Assignment = Assignment::Move { shard: 0 };
const MOVE_HALF: Assignment = Assignment::Move { shard: 1 };

#[test]
fn no_owner_deletes_a_layer_or_wal_that_a_current_shard_needs() {
    let build_model = |assignments, upload_count| ObjectModel { assignments, upload_count, defect: None };
    expect_no_violation(
        &[build_model(&[MOVE], 3), build_model(&[MOVE, MOVE], 2), build_model(&[Assignment::Split], 2)],
        &[
            build_model(&[Assignment::Split], 3),
            build_model(&[MOVE, Assignment::Split], 2),
            build_model(&[Assignment::Split, MOVE_HALF], 2),
            build_model(&[MOVE], 4),
        ],
    );
}

#[test]
fn the_model_catches_each_seeded_defect() {
    for (defect, assignments) in [
        (Defect::PublishWithoutGeneration, &[MOVE]),
        (Defect::PublishWithoutPreviousManifest, &[MOVE]),
        (Defect::DeleteBeforePublication, &[MOVE]),
        (Defect::DeleteWithoutGeneration, &[MOVE]),
        (Defect::DeleteLayersFromBeforeSplit, &[Assignment::Split]),
        (Defect::ScanWithoutSiblingManifest, &[Assignment::Split]),
        (Defect::DeleteWalForOneShard, &[Assignment::Split]),
    ] {
        expect_violation(&ObjectModel { assignments, upload_count: 2, defect: Some(defect) });
    }
}
