//! Tests that drive the `branchline` binary and real clusters. They share one executable, which links once and bounds
//! the number of clusters that run at a time.

mod branch_life_cycle;
mod commit_time;
mod durability;
mod fencing;
mod harness;
mod orders;
mod restore;
mod retention;
