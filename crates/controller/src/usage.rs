//! Adds up the sizes of branches by database, by name or by token.

use std::collections::BTreeMap;

use branchline_metadata::records::BranchRecord;
use branchline_types::{DatabaseId, Result, Timestamp};
use futures::{StreamExt, TryStreamExt, stream};

use crate::api::{Usage, UsageGrouping};
use crate::controller::Controller;
use crate::names::DatabaseNames;
use crate::storage_size::get_storage_size;
use crate::token_limits::list_needed_branches;
use crate::tokens::{Caller, TokenRecord};

/// Twenty pages of an S3 listing.
const MAX_LISTED_OBJECTS: usize = 20_000;
const MAX_CONCURRENT_DATABASES: usize = 32;

fn get_row(rows: &mut BTreeMap<String, Usage>, name: String, now: Timestamp) -> &mut Usage {
    rows.entry(name).or_insert_with_key(|name| Usage { name: name.clone(), measured_at: Some(now), ..Usage::default() })
}

pub async fn list_usage(
    controller: &Controller,
    caller: &Caller,
    databases: DatabaseNames,
    grouping: UsageGrouping,
) -> Result<Vec<Usage>> {
    let load_database = |(id, name): (DatabaseId, String)| async move {
        let size = get_storage_size(controller, id, MAX_LISTED_OBJECTS);
        tokio::try_join!(size, controller.metadata.list_records::<BranchRecord>(&id)).map(|loaded| (name, loaded))
    };
    let mut databases = stream::iter(databases).map(load_database).buffer_unordered(MAX_CONCURRENT_DATABASES);
    let (mut rows, now) = (BTreeMap::new(), controller.clock.get_time());
    while let Some((database, (size, mut branches))) = databases.try_next().await? {
        branches.retain(|branch| !branch.is_schema_copy());
        // Of the branches with one name, the last decides the owner.
        branches.sort_by_key(|branch| (branch.deleted_at.is_none(), branch.deleted_at));
        let live_branches = branches.iter().map(|branch| &branch.value).filter(|branch| branch.deleted_at.is_none());
        let needed_ids = list_needed_branches(live_branches);
        for branch in &branches {
            let byte_count = size.branch_bytes.get(&branch.id).copied().unwrap_or(0);
            let name = match (grouping, &branch.owner) {
                _ if branch.deleted_at.is_some() && byte_count == 0 => continue,
                (UsageGrouping::Database, _) => database.clone(),
                (UsageGrouping::Branch, _) => format!("{database}/{}", branch.get_display_name()),
                (UsageGrouping::Token, Some(owner)) => owner.clone(),
                (UsageGrouping::Token, None) => continue,
            };
            let row = get_row(&mut rows, name, now);
            row.branch_count += usize::from(branch.deleted_at.is_none() && !branch.is_internal());
            row.storage_bytes += byte_count;
            row.deleted_bytes += if needed_ids.contains(&branch.id) { 0 } else { byte_count };
            row.measured_at = row.measured_at.min(size.measured_at);
            row.owner = branch.owner.clone().filter(|_| grouping == UsageGrouping::Branch);
        }
        if grouping == UsageGrouping::Database {
            get_row(&mut rows, database, now).storage_bytes = size.byte_count;
        }
    }
    if grouping == UsageGrouping::Token {
        for record in controller.metadata.list_known_records::<TokenRecord>(&()).await? {
            let token = record.value.token;
            if token.max_storage_bytes.is_some() && caller.get_owner_name().is_none_or(|name| name == token.name) {
                get_row(&mut rows, token.name, now).max_storage_bytes = token.max_storage_bytes;
            }
        }
    }
    let mut rows: Vec<_> = rows.into_values().collect();
    rows.sort_by_key(|row| std::cmp::Reverse(row.storage_bytes));
    Ok(rows)
}
