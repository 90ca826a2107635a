//! Deletion of manifests, archived WAL and journal chunks, against a metadata backup that lags.
//!
//! One shard has one owner. Each manifest is one object that stands for its layers too.

use crate::{Model, Steps, add_step, expect_no_violation, expect_violation};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    DeleteManifestsBeforeBackup,
    DeleteWalBeforeBackup,
    RecycleJournalBeforeBackup,
    PublishBeforeArchiving,
}

/// The contents of etcd or of its backup.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Records {
    manifest_number: u8,
    durable_lsn: u8,
    archived_lsn: u8,
    deleted_below: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    etcd: Records,
    /// What the uploader has seen.
    mirror: Records,
    backup: Records,
    /// What a node read before its last completed wait for the backup.
    confirmed: Records,
    /// A controller's transaction that raises `deleted_below`. A write of the archive's record makes it fail.
    pending_wal_limit: Option<u8>,
    first_stored_manifest: u8,
    first_archive_lsn: u8,
    first_journal_lsn: u8,
}

impl State {
    fn publish_manifest(&mut self, durable_lsn: u8) {
        self.etcd = Records { manifest_number: self.etcd.manifest_number + 1, durable_lsn, ..self.etcd };
    }
}

#[derive(Debug)]
struct RecoveryModel {
    end_lsn: u8,
    publication_count: u8,
    defect: Option<Defect>,
}

impl RecoveryModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn add_publication_steps(&self, state: State, steps: &mut Steps<State>) {
        let Records { durable_lsn, archived_lsn, .. } = state.etcd;
        if durable_lsn < if self.has_defect(Defect::PublishBeforeArchiving) { self.end_lsn } else { archived_lsn } {
            add_step(steps, "publish a flush", state, |state| state.publish_manifest(durable_lsn + 1));
        }
    }

    fn add_deletion_steps(&self, state: State, steps: &mut Steps<State>) {
        let select_records = |defect| if self.has_defect(defect) { state.etcd } else { state.confirmed };
        add_step(steps, "delete replaced manifests", state, |state| {
            state.first_stored_manifest = select_records(Defect::DeleteManifestsBeforeBackup).manifest_number
        });
        add_step(steps, "delete archived WAL", state, |state| {
            state.first_archive_lsn = select_records(Defect::DeleteWalBeforeBackup).deleted_below
        });
        add_step(steps, "recycle journal segments", state, |state| {
            state.first_journal_lsn = select_records(Defect::RecycleJournalBeforeBackup).archived_lsn
        });
    }
}

impl Model for RecoveryModel {
    type State = State;

    fn build_initial_state(&self) -> State {
        State::default()
    }

    fn list_steps(&self, &state: &State) -> Steps<State> {
        let mut steps = Vec::new();
        if state.etcd.manifest_number < self.publication_count {
            self.add_publication_steps(state, &mut steps);
        }
        self.add_deletion_steps(state, &mut steps);
        if state.etcd.archived_lsn < self.end_lsn {
            add_step(&mut steps, "archive WAL", State { pending_wal_limit: None, ..state }, |state| {
                state.etcd.archived_lsn += 1
            });
        }
        add_step(&mut steps, "read the manifest", state, |state| {
            state.pending_wal_limit = Some(state.etcd.durable_lsn.min(state.etcd.archived_lsn))
        });
        add_step(&mut steps, "raise deleted_below", state, |state| {
            state.etcd.deleted_below = state.etcd.deleted_below.max(state.pending_wal_limit.take().unwrap_or(0))
        });
        add_step(&mut steps, "follow etcd", state, |state| state.mirror = state.etcd);
        add_step(&mut steps, "upload a backup", state, |state| state.backup = state.mirror);
        add_step(&mut steps, "confirm the backup", state, |state| state.confirmed = state.backup);
        steps
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let list_checks = |records: Records| {
            [
                (records.manifest_number >= state.first_stored_manifest, "a recovery needs a deleted manifest"),
                (records.durable_lsn >= state.first_archive_lsn, "a recovery needs deleted archive objects"),
                (records.archived_lsn >= state.first_journal_lsn, "a recovery needs recycled journal segments"),
                (records.durable_lsn <= records.archived_lsn, "the bucket alone has a manifest ahead of its log"),
            ]
        };
        let mut checks = [state.etcd, state.backup].into_iter().flat_map(list_checks);
        checks.find_map(|(is_satisfied, violation)| (!is_satisfied).then_some(violation))
    }
}

#[test]
fn nothing_is_deleted_that_a_restore_needs() {
    let build_model = |end_lsn, publication_count| RecoveryModel { end_lsn, publication_count, defect: None };
    expect_no_violation(&[build_model(2, 4)], &[build_model(3, 5)]);
}

#[test]
fn the_model_catches_each_seeded_defect() {
    for defect in [
        Defect::DeleteManifestsBeforeBackup,
        Defect::DeleteWalBeforeBackup,
        Defect::RecycleJournalBeforeBackup,
        Defect::PublishBeforeArchiving,
    ] {
        expect_violation(&RecoveryModel { end_lsn: 2, publication_count: 3, defect: Some(defect) });
    }
}
