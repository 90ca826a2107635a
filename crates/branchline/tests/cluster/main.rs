//! Tests that drive the `branchline` binary and real clusters. They share one executable, which links once and bounds
//! the number of clusters that run at a time.

mod access;
mod admission;
mod alerts;
mod base_backup;
mod branch_churn;
mod branch_life_cycle;
mod branch_points;
mod cold_branch;
mod commands;
mod commit_time;
mod compute;
mod connections;
mod demo;
mod deployment;
mod drivers;
mod durability;
mod eviction;
mod fencing;
mod harness;
mod healing;
mod history;
mod history_checker;
mod import;
mod incident;
mod large_relations;
mod listeners;
mod local_cluster;
mod log_faults;
mod logical_replication;
mod metadata_backup;
mod orders;
#[cfg(feature = "postgres-suites")]
mod page_cache;
mod postgres_suites;
mod random_sql;
mod restore;
mod retention;
mod rolling_upgrade;
mod secrets;
mod server_library;
mod shards;
mod swap;
mod swap_slots;
mod swap_steps;
mod tls;
