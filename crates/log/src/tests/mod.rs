//! Tests of whole log servers, writers and readers in one process, with real sockets and files.

mod cluster;
mod reading;
mod workload;
mod writing;
