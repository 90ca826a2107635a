//! Lists the relation cache, and loads its entries with the parts that PostgreSQL adds at their first use.

use super::steps::{StepRunner, abort_step};
use crate::postgres::HashTable;
use crate::postgres::sys::{
    self, FormData_pg_class, Oid, RelationData, Trigger, TriggerData, TriggerDesc, borrow_field,
};

const MAX_RELATION_COUNT: usize = 1024;
/// The levels above the leaves of a free-space map, for a table of up to 126 GB.
const UPPER_MAP_PAGE_COUNT: u32 = 2;

static RELATIONS: HashTable = HashTable::new(c"Relcache by OID");

#[derive(Clone, Copy)]
pub struct TableTrigger {
    pub table: Oid,
    pub trigger: Oid,
    pub function: Oid,
}

pub fn list_relations() -> Vec<Oid> {
    // SAFETY: an entry starts with its key.
    let mut relations: Vec<Oid> =
        RELATIONS.list_entries().into_iter().map(|entry: *mut Oid| unsafe { *entry }).collect();
    relations.retain(|&relation| relation >= sys::FirstNormalObjectId);
    relations.truncate(MAX_RELATION_COUNT);
    relations
}

/// The end of the step closes it.
fn open_relation(relation: Oid) -> *mut RelationData {
    // SAFETY: a step has a transaction.
    let relation = unsafe { sys::try_relation_open(relation, sys::AccessShareLock) };
    if relation.is_null() { abort_step() } else { relation }
}

/// # Safety
/// `table` is open.
unsafe fn iterate_triggers(table: *mut RelationData) -> impl Iterator<Item = *mut Trigger> {
    // SAFETY: the description is null, or has an array of `numtriggers` triggers.
    unsafe {
        // An invalidation frees the original.
        let description = sys::CopyTriggerDesc(*borrow_field(table, sys::RELATION_TRIGGERS_OFFSET));
        let count = if description.is_null() { 0 } else { TriggerDesc::numtriggers.read_value(description) as usize };
        (0..count).map(move |index| TriggerDesc::triggers.read_value(description).byte_add(index * sys::TRIGGER_SIZE))
    }
}

/// A backend's first insertion searches the map from its root. Until a vacuum has written the upper levels, storage has no
/// such pages, so loading the hot set does not cache them.
///
/// # Safety
/// `table` is open, and has storage.
unsafe fn load_free_space_map(table: *mut RelationData) {
    // SAFETY: the first call opens the table's files. The lock prevents a truncation, and the step's end releases the buffers.
    unsafe {
        sys::GetRecordedFreeSpace(table, 0);
        if sys::smgrexists(*borrow_field(table, sys::RELATION_FILES_OFFSET), sys::FSM_FORKNUM) {
            let block_count = sys::RelationGetNumberOfBlocksInFork(table, sys::FSM_FORKNUM);
            for block in 0..block_count.min(UPPER_MAP_PAGE_COUNT) {
                sys::ReadBufferExtended(table, sys::FSM_FORKNUM, block, sys::RBM_ZERO_ON_ERROR, std::ptr::null_mut());
            }
        }
    }
}

/// # Safety
/// `relation` is open.
unsafe fn load_details(relation: *mut RelationData) {
    // SAFETY: each function gets the kind of relation that it expects. The end of the step releases the buffer.
    unsafe {
        let class = RelationData::rd_rel.read_value(relation);
        // The promotion replaces the files of unlogged relations.
        if FormData_pg_class::relpersistence.read_value(class) as u8 != b'p' {
            return;
        }
        let kind = FormData_pg_class::relkind.read_value(class) as u8;
        if matches!(kind, b'r' | b'p' | b'm') {
            sys::RelationGetPartitionQual(relation);
            sys::RelationGetStatExtList(relation);
            sys::RelationGetFKeyList(relation);
            sys::RelationBuildPublicationDesc(relation, sys::palloc0(sys::PUBLICATION_DESCRIPTION_SIZE).cast());
        }
        match kind {
            b'r' | b't' | b'm' => {
                sys::RelationGetNumberOfBlocksInFork(relation, sys::MAIN_FORKNUM);
                load_free_space_map(relation);
                sys::visibilitymap_get_status(relation, 0, &mut 0);
                sys::RelationGetIndexAttrBitmap(relation, sys::INDEX_ATTR_BITMAP_KEY);
            }
            b'p' => _ = sys::RelationGetPartitionDesc(relation, true),
            b'i' if *borrow_field::<Oid>(class, sys::CLASS_ACCESS_METHOD_OFFSET) == sys::BTREE_AM_OID => {
                sys::RelationGetNumberOfBlocksInFork(relation, sys::MAIN_FORKNUM);
                sys::_bt_getrootheight(relation);
            }
            b'i' | b'S' => _ = sys::RelationGetNumberOfBlocksInFork(relation, sys::MAIN_FORKNUM),
            _ => {}
        }
    }
}

/// Returns the triggers of `relations`.
pub fn load_relations(runner: &StepRunner, relations: &[Oid]) -> Vec<TableTrigger> {
    let mut triggers = Vec::new();
    for &table in relations {
        // SAFETY: the relation is open until the step ends.
        runner.run_step(|| unsafe {
            let relation = open_relation(table);
            triggers.extend(iterate_triggers(relation).map(|trigger| TableTrigger {
                table,
                trigger: Trigger::tgoid.read_value(trigger),
                function: Trigger::tgfoid.read_value(trigger),
            }));
            load_details(relation);
        });
    }
    triggers
}

impl TableTrigger {
    /// Returns the context of a call `AFTER INSERT FOR EACH STATEMENT`, which lives until the step ends.
    pub fn build_context(self) -> *mut TriggerData {
        let table = open_relation(self.table);
        let context = sys::allocate_node(sys::T_TriggerData, sys::TRIGGER_DATA_SIZE);
        // SAFETY: the table is open.
        unsafe {
            let trigger = iterate_triggers(table).find(|&trigger| Trigger::tgoid.read_value(trigger) == self.trigger);
            TriggerData::tg_trigger.write_value(context, trigger.unwrap_or_else(|| abort_step()));
            TriggerData::tg_relation.write_value(context, table);
        }
        context
    }
}
