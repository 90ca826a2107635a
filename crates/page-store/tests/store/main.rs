//! Tests of the page store through its public interface.

mod cleanup;
mod damage;
mod faults;
mod link;
mod model;
mod reads;
mod support;
