//! SP-GiST indexes. Inner tuples have nodes, each of which links to another inner tuple or to a chain of leaf tuples.

mod insert;
mod tuple;
mod vacuum;

use crate::record_type::{BlockRole::Change, RecordType};

pub const RECORD_TYPES: &[RecordType] = &[
    RecordType::new(0x10, "ADD_LEAF", &[Change(insert::add_leaf); 2]),
    RecordType::new(0x20, "MOVE_LEAFS", &[Change(insert::move_leaves); 3]),
    RecordType::new(0x30, "ADD_NODE", &[Change(insert::add_node); 3]),
    RecordType::new(0x40, "SPLIT_TUPLE", &[Change(insert::split_inner_tuple); 2]),
    RecordType::new(0x50, "PICKSPLIT", &[Change(insert::split_leaf_chain); 4]),
    RecordType::new(0x60, "VACUUM_LEAF", &[Change(vacuum::vacuum_leaf_page)]),
    RecordType::new(0x70, "VACUUM_ROOT", &[Change(vacuum::vacuum_leaf_root)]),
    RecordType::new(0x80, "VACUUM_REDIRECT", &[Change(vacuum::vacuum_redirections)]),
];
