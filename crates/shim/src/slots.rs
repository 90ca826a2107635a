//! Lets a standby take over the replication slots of the server that it replaces.
//!
//! PostgreSQL reads slot files only at its start, and its own synchronization needs a connection to a live primary.

#![allow(unsafe_code)]

use crate::postgres::{read_global, sys};

/// Writes each slot's latest positions to its file.
pub fn save_slots() {
    // SAFETY: it takes its own locks.
    unsafe { sys::CheckPointReplicationSlots(true) };
}

/// Creates or overwrites a slot. `text` is its `ReplicationSlotPersistentData` in hexadecimal.
pub fn restore_slot(text: &[u8]) -> Result<(), String> {
    let mut data = [0; sys::SLOT_DATA_SIZE];
    hex::decode_to_slice(text, &mut data).map_err(|error| format!("the slot's state is malformed: {error}"))?;
    if !data.contains(&0) {
        return Err("the slot's name is not terminated".into());
    }
    // SAFETY: the data starts with the name. This process owns the slot until it releases it, and an error releases it
    // too. A standby has no cleanup of its own that could pass the slot's XIDs meanwhile.
    unsafe {
        let name = data.as_ptr().cast();
        if sys::SearchNamedReplicationSlot(name, true).is_null() {
            sys::ReplicationSlotCreate(name, false, sys::RS_PERSISTENT, false, false, false);
        } else {
            sys::ReplicationSlotAcquire(name, true, false);
        }
        let slot = read_global!(MyReplicationSlot);
        let slot_data = slot.byte_add(sys::SLOT_DATA_OFFSET).cast::<sys::ReplicationSlotPersistentData>();
        slot_data.cast::<u8>().copy_from_nonoverlapping(data.as_ptr(), data.len());
        let xmin = sys::ReplicationSlotPersistentData::xmin.read_value(slot_data);
        let catalog_xmin = sys::ReplicationSlotPersistentData::catalog_xmin.read_value(slot_data);
        sys::ReplicationSlot::effective_xmin.write_value(slot, xmin);
        sys::ReplicationSlot::effective_catalog_xmin.write_value(slot, catalog_xmin);
        sys::ReplicationSlotMarkDirty();
        sys::ReplicationSlotSave();
        sys::ReplicationSlotsComputeRequiredXmin(false);
        sys::ReplicationSlotsComputeRequiredLSN();
        sys::ReplicationSlotRelease();
    }
    Ok(())
}
