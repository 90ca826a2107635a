//! Tests of the page store through its public interface.

mod cleanup;
mod compaction;
mod damage;
mod faults;
mod fixture;
mod link;
mod model;
mod reads;
mod spool;
mod support;
