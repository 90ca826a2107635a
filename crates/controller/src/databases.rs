//! Creates and updates databases.

use std::collections::{BTreeMap, HashSet};
use std::num::NonZeroU32;
use std::time::Duration;

use branchline_metadata::Transaction;
use branchline_metadata::records::*;
use branchline_rpc::calls::agent::{InitializeBranch, ValidateSettings};
use branchline_types::{
    BranchId, DatabaseId, Error, Generation, HashRange, LogPosition, Result, ScheduledJobs, ShardId, StripeSize,
    Timestamp,
};

use crate::api::{CreateDatabase, MAIN_BRANCH, UpdateDatabase};
use crate::controller::Controller;
use crate::limits::{MAX_SHARD_COUNT, check_range, validate_cache_bytes};
use crate::placement::{self, Candidates, Priority};
use crate::records::{CreationRecord, HorizonAdvanceRecord, PurgeRecord};
use crate::request::RequestId;
use crate::{computes, names, passwords, splits};

const DEFAULT_RETENTION_SECONDS: u64 = 30 * 86_400;
const MAX_RETENTION_SECONDS: u64 = 3650 * 86_400;
const DEFAULT_CACHE_BYTES: u64 = 4 << 30;
const MAX_DEFAULT_SHARD_COUNT: u32 = 8;
const WAL_SEGMENT_BYTES: u32 = 1 << 20;
const VALIDATION_TIMEOUT: Duration = Duration::from_secs(30);
const CREATION_TIMEOUT: Duration = Duration::from_secs(300);

fn validate_database(database: &DatabaseRecord) -> Result<()> {
    names::validate_name("database", &database.name)?;
    check_range("retention_seconds", database.retention_seconds, 1..=MAX_RETENTION_SECONDS)?;
    check_range("standby_count", database.standby_count.into(), 0..=crate::standbys::MAX_STANDBY_COUNT)?;
    validate_cache_bytes(database.cache_bytes)
}

/// PostgreSQL ignores the case of a name, so an assignment replaces every other spelling.
pub fn assign_settings<'a>(
    settings: &mut BTreeMap<String, String>,
    assignments: impl IntoIterator<Item = (&'a String, &'a String)>,
) -> Result<()> {
    let mut assigned_names = HashSet::new();
    for (name, value) in assignments {
        if !assigned_names.insert(name.to_ascii_lowercase()) {
            return Err(Error::invalid_input(format!("setting {name:?} is given twice, in different letter cases")));
        }
        settings.retain(|previous_name, _| !previous_name.eq_ignore_ascii_case(name));
        settings.insert(name.clone(), value.clone());
    }
    Ok(())
}

pub async fn check_name_is_free(controller: &Controller, name: &String) -> Result<()> {
    match controller.metadata.get_record::<DatabaseNameRecord>(name).await? {
        Some(_) => Err(Error::refused(format!("database {name} already exists"))),
        None => crate::release::release_database_name(controller, name).await,
    }
}

fn build_shard_map(controller: &Controller, database: DatabaseId, options: &CreateDatabase) -> Result<ShardMapRecord> {
    let mut candidates = Candidates::load(controller, NodeRole::PageServer);
    let shard_count = options.shard_count.unwrap_or((candidates.0.len() as u32).clamp(1, MAX_DEFAULT_SHARD_COUNT));
    check_range("shard_count", shard_count.into(), 1..=MAX_SHARD_COUNT.into())?;
    let stripe_blocks = NonZeroU32::new(options.stripe_blocks.unwrap_or(StripeSize::DEFAULT.0.get()));
    let stripe_size = StripeSize(stripe_blocks.ok_or_else(|| Error::invalid_input("stripe_blocks must be positive"))?);
    let mut shards = Vec::new();
    for (index, range) in (0..).zip(HashRange::FULL.split_evenly(shard_count)) {
        let node = candidates.choose_page_server(&shards)?;
        shards.push(Shard { id: ShardId(index), range, node, generation: Generation(1), split_from: Vec::new() });
    }
    Ok(ShardMapRecord { database, stripe_size, shards })
}

/// A database that has storage but no name yet. Each attempt has new identifiers, so attempts never share data.
pub struct PendingDatabase {
    pub database: DatabaseRecord,
    pub root: BranchId,
}

pub fn build_database_record(controller: &Controller, options: &CreateDatabase) -> DatabaseRecord {
    let now = controller.clock.get_time();
    DatabaseRecord {
        id: DatabaseId(rand::random()),
        name: options.name.clone(),
        created_at: now,
        is_ready: false,
        retention_seconds: options.retention_seconds.unwrap_or(DEFAULT_RETENTION_SECONDS),
        previous_retention: None,
        history_start: now,
        cache_bytes: options.cache_bytes.unwrap_or(DEFAULT_CACHE_BYTES),
        standby_count: options.standby_count.unwrap_or(0),
        settings: options.settings.clone(),
        access_rules: None,
        wal_segment_bytes: WAL_SEGMENT_BYTES,
        postgres_major_version: POSTGRES_MAJOR_VERSION,
        superuser: "postgres".into(),
        superuser_password: passwords::generate_password(),
        password_rotation: None,
        deleted_at: None,
    }
}

impl PendingDatabase {
    pub async fn create(controller: &Controller, database: DatabaseRecord, options: &CreateDatabase) -> Result<Self> {
        validate_database(&database)?;
        assign_settings(&mut BTreeMap::new(), &options.settings)?;
        let shard_map = build_shard_map(controller, database.id, options)?;
        check_name_is_free(controller, &database.name).await?;
        let root = BranchRecord {
            id: BranchId::new(database.id, rand::random()),
            name: MAIN_BRANCH.into(),
            parent: None,
            parent_time: None,
            ancestry: Vec::new(),
            created_at: database.created_at,
            expires_at: None,
            is_protected: false,
            token_logins: None,
            original_id: None,
            cache_bytes: None,
            allows_outbound: false,
            scheduled_jobs: ScheduledJobs::ENABLED,
            owner: None,
            password_suffix: None,
            masking: None,
            postgres_directory: crate::swap::get_default_installation(controller).await?,
            deleted_at: None,
        };
        let creation = CreationRecord { database: database.id, deadline: database.created_at + CREATION_TIMEOUT };
        let transaction =
            Transaction::new().put_record(&database).put_record(&shard_map).put_record(&root).put_record(&creation);
        controller.metadata.commit_transaction(transaction).await?;
        Ok(Self { database, root: root.id })
    }

    /// Returns the transaction that makes the database visible, with `start` as its first restorable state.
    pub async fn build_publication(&self, controller: &Controller, start: LogPosition) -> Result<Transaction> {
        let id = self.database.id;
        let name = &self.database.name;
        check_name_is_free(controller, name).await?;
        let creation = controller.metadata.get_record::<CreationRecord>(&id).await?;
        let creation =
            creation.ok_or_else(|| Error::unavailable(format!("the creation of database {name} timed out")))?;
        let history_start = self.database.history_start.max(start.commit_time);
        Ok(Transaction::new()
            .require_unchanged(&creation)
            .require_absent::<DatabaseNameRecord>(name)
            .delete_record::<CreationRecord>(&id)
            .put_record(&DatabaseRecord { is_ready: true, history_start, ..self.database.clone() })
            .put_record(&DatabaseNameRecord { name: name.clone(), id })
            .put_record(&BranchNameRecord { name: MAIN_BRANCH.into(), id: self.root, has_owner: false })
            .put_record(&EndpointRecord::new(branchline_gateway::WRITES_ENDPOINT, self.root, false))
            .put_record(&EndpointRecord::new(crate::following_endpoints::READS_ENDPOINT, self.root, true)))
    }
}

pub async fn create_database(controller: &Controller, request: &RequestId, options: &CreateDatabase) -> Result<()> {
    let build_transaction = || async {
        let agent = placement::choose_compute_agent(controller, Priority::Production, None)?;
        let pending = PendingDatabase::create(controller, build_database_record(controller, options), options).await?;
        let initialize = async {
            let call = InitializeBranch { branch: pending.root };
            let start = placement::call_chosen_agent(controller, &agent, &call, CREATION_TIMEOUT).await?;
            // No clock guard has checked the agent's time, and no later commit can be earlier.
            let start = LogPosition { commit_time: controller.clock.get_time(), ..start };
            let time_floor = pending.database.history_start.max(start.commit_time);
            let publication = pending
                .build_publication(controller, start)
                .await?
                .put_record(&LogRecord::new(pending.root, start, pending.database.wal_segment_bytes, time_floor))
                .put_record(&computes::build_assignment(
                    controller,
                    pending.root,
                    crate::swap::get_default_installation(controller).await?,
                    Priority::Production,
                    None,
                )?);
            Ok((publication, pending.root))
        };
        let result: Result<_> = initialize.await;
        if result.is_err() {
            controller
                .metadata
                .commit_transaction(build_deletion(pending.database.id, controller.clock.get_time()))
                .await?;
        }
        result
    };
    let root = request.commit_once(controller, "create", build_transaction).await?;
    computes::wait_for_compute(controller, root).await.map(drop)
}

pub fn build_validation(database: &DatabaseRecord) -> ValidateSettings {
    ValidateSettings { settings: database.settings.clone(), wal_segment_bytes: database.wal_segment_bytes }
}

pub async fn update_database(
    controller: &Controller,
    request: &RequestId,
    name: &str,
    changes: &UpdateDatabase,
) -> Result<()> {
    let build_transaction = || async {
        let current = names::find_database(controller, name).await?;
        let mut database = current.value.clone();
        database.retention_seconds = changes.retention_seconds.unwrap_or(database.retention_seconds);
        database.cache_bytes = changes.cache_bytes.unwrap_or(database.cache_bytes);
        database.standby_count = changes.standby_count.unwrap_or(database.standby_count);
        let assignments = changes.settings.iter().filter_map(|(name, value)| Some((name, value.as_ref()?)));
        database.settings.retain(|name, _| !changes.settings.keys().any(|changed| changed.eq_ignore_ascii_case(name)));
        assign_settings(&mut database.settings, assignments)?;
        validate_database(&database)?;
        if !changes.settings.is_empty() {
            let agent = placement::choose_compute_agent(controller, Priority::Production, None)?;
            placement::call_chosen_agent(controller, &agent, &build_validation(&database), VALIDATION_TIMEOUT).await?;
        }
        let mut transaction = Transaction::new().require_unchanged(&current);
        if let Some(shard_count) = changes.shard_count {
            transaction = splits::add_splits(controller, transaction, database.id, shard_count).await?;
        }
        if database.retention_seconds != current.retention_seconds || changes.discard_history {
            controller.require_verified_clock().await?;
            // History that cleanup no longer keeps may be gone, so a longer retention does not bring it back. That window
            // keeps moving until this transaction commits, so no horizon may advance after the time is read.
            let advance = controller.metadata.get_record::<HorizonAdvanceRecord>(&database.id).await?;
            transaction = transaction.require_current(&database.id, advance.as_ref());
            let now = controller.clock.get_time();
            controller.clock.require_agreement()?;
            let kept_duration = current.get_cleanup_retention(now);
            database.history_start = current.history_start.max(now - kept_duration);
            let previous = PreviousRetention { seconds: kept_duration.as_secs(), expires_at: now + UNDO_WINDOW };
            let is_delayed = previous.seconds > database.retention_seconds && !changes.discard_history;
            database.previous_retention = is_delayed.then_some(previous);
        }
        Ok((transaction.put_record(&database), ()))
    };
    request.commit_once(controller, "update", build_transaction).await
}

/// Deletes every record of a database but its name, and schedules the deletion of its objects.
pub fn build_deletion(database: DatabaseId, now: Timestamp) -> Transaction {
    crate::branches::delete_branch_records(Transaction::new(), &database)
        .delete_records::<DatabaseRecord>(&database)
        .delete_records::<CreationRecord>(&database)
        .delete_records::<CollationChangeRecord>(&database)
        .delete_records::<EventRecord>(&database)
        .delete_records::<HorizonAdvanceRecord>(&database)
        .delete_records::<BranchNameRecord>(&database)
        .delete_records::<crate::template_records::TemplateRecord>(&database)
        .delete_records::<EndpointRecord>(&database)
        .delete_records::<DeletedEndpointRecord>(&database)
        .delete_records::<ReplicaSetRecord>(&database)
        .delete_records::<WritesPeriodRecord>(&database)
        .delete_records::<ShardMapRecord>(&database)
        .delete_records::<ArchivingRecord>(&database)
        .delete_records::<SlotPinRecord>(&database)
        .delete_records::<StreamedTimelinesRecord>(&database)
        .put_record(&PurgeRecord::new(database, database.get_object_prefix(), now))
}
