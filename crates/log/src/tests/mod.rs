//! Tests of whole log servers, writers and readers in one process, with real sockets and files.

mod cluster;
mod etcd;
mod fan_out;
mod faults;
mod formats;
mod lineage;
mod lost_wal;
mod model;
mod reading;
mod recovery;
mod rollbacks;
mod send_policy;
mod simulation;
mod spread;
mod workload;
mod writing;
