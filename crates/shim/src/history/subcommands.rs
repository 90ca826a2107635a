//! Describes the subcommands of `ALTER TABLE` that change columns, constraints, partitions or access.

#![allow(unsafe_code)]

use crate::postgres::{borrow_text, sys};

const LABELS: &[(sys::AlterTableType, &str)] = &[
    (sys::AT_AddColumn, "ADD COLUMN"),
    (sys::AT_AddConstraint, "ADD CONSTRAINT"),
    (sys::AT_AlterColumnType, "SET DATA TYPE"),
    (sys::AT_AttachPartition, "ATTACH PARTITION"),
    (sys::AT_ChangeOwner, "OWNER"),
    (sys::AT_ColumnDefault, "DEFAULT"),
    (sys::AT_DetachPartition, "DETACH PARTITION"),
    (sys::AT_DisableRowSecurity, "DISABLE ROW LEVEL SECURITY"),
    (sys::AT_DisableTrig, "DISABLE TRIGGER"),
    (sys::AT_DropColumn, "DROP COLUMN"),
    (sys::AT_DropConstraint, "DROP CONSTRAINT"),
    (sys::AT_DropNotNull, "DROP NOT NULL"),
    (sys::AT_SetNotNull, "SET NOT NULL"),
    (sys::AT_SetUnLogged, "SET UNLOGGED"),
];

/// Returns texts such as `DROP COLUMN note`.
///
/// # Safety
/// `statement` is a live parse tree.
pub unsafe fn describe_subcommands(statement: *mut sys::AlterTableStmt) -> Vec<String> {
    // SAFETY: the list holds subcommands, and the definition of `AT_AddColumn` is a column's.
    unsafe {
        let list = sys::AlterTableStmt::cmds.read_value(statement);
        let length = if list.is_null() { 0 } else { sys::List::length.read_value(list) as usize };
        let describe_subcommand = |index| {
            let command = *sys::List::elements.read_value(list).cast::<*mut sys::AlterTableCmd>().add(index);
            let kind = sys::AlterTableCmd::subtype.read_value(command);
            let (_, label) = LABELS.iter().find(|entry| entry.0 == kind)?;
            let name = match kind {
                sys::AT_AddColumn => {
                    sys::ColumnDef::colname.read_value(sys::AlterTableCmd::def.read_value(command).cast())
                }
                _ => sys::AlterTableCmd::name.read_value(command),
            };
            Some(format!("{label} {}", String::from_utf8_lossy(borrow_text(name))).trim_end().to_owned())
        };
        (0..length).filter_map(describe_subcommand).collect()
    }
}
