//! What a migration reads and writes for one record.

use std::collections::BTreeMap;

use branchline_types::{Error, Result, ResultExt};
use serde::Serialize;
use serde_json::Value;

use super::Migration;
use crate::{KEY_ROOT, RecordKey};

/// etcd's values by key.
pub type Values = BTreeMap<String, Vec<u8>>;
/// `None` deletes the key.
pub type Writes = BTreeMap<String, Option<Vec<u8>>>;

pub fn format_table_key(table: &str, key: &impl RecordKey) -> String {
    format!("{KEY_ROOT}{table}/{}", key.format_path())
}

pub fn list_record_keys(values: &Values, prefix: &str) -> Vec<String> {
    let keys = values.range(prefix.to_owned()..).map(|(key, _)| key).take_while(|key| key.starts_with(prefix));
    keys.filter(|key| key.ends_with('/')).cloned().collect()
}

fn parse_object(key: &str, bytes: &[u8]) -> Result<Value> {
    serde_json::from_slice(bytes).map(Value::Object).map_err(Error::corruption).add_context(|| key)
}

/// Reads see the results of all earlier conversions. The writes, of at most 100 keys, commit together with the record.
/// They must not add or delete other records of the migration's own table.
pub struct Conversion<'a> {
    values: &'a Values,
    writes: Writes,
}

#[allow(dead_code, reason = "the interface does not depend on what the listed migrations use")]
impl Conversion<'_> {
    pub fn get_value(&self, table: &str, key: &impl RecordKey) -> Result<Option<Value>> {
        let key = format_table_key(table, key);
        self.values.get(&key).map(|bytes| parse_object(&key, bytes)).transpose()
    }

    pub fn list_values(&self, table: &str, prefix: &impl RecordKey) -> Result<Vec<Value>> {
        let keys = list_record_keys(self.values, &format_table_key(table, prefix));
        keys.iter().map(|key| parse_object(key, &self.values[key])).collect()
    }

    pub fn put_value(&mut self, table: &str, key: &impl RecordKey, value: &impl Serialize) {
        self.put_entry(format_table_key(table, key), value);
    }

    pub fn put_entry(&mut self, key: String, value: &impl Serialize) {
        self.writes.insert(key, Some(serde_json::to_vec(value).expect("records serialize as JSON")));
    }

    pub fn delete_value(&mut self, table: &str, key: &impl RecordKey) {
        self.writes.insert(format_table_key(table, key), None);
    }
}

impl Migration {
    pub(super) fn convert_entry(&self, values: &Values, key: &str) -> Result<Writes> {
        let original = parse_object(key, &values[key])?;
        let (mut record, mut conversion) = (original.clone(), Conversion { values, writes: Writes::new() });
        (self.convert_record)(&mut record, &mut conversion)?;
        if record != original && !conversion.writes.contains_key(key) {
            conversion.put_entry(key.to_owned(), &record);
        }
        Ok(conversion.writes)
    }
}
