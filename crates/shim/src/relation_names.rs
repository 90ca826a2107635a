//! Names the relation in an I/O error, where PostgreSQL gives only its file.
//!
//! Names come from the relation cache alone. A catalog look-up could wait for the storage that has just failed.

#![allow(unsafe_code)]

use branchline_postgres_format::DatabaseDirectory;
use branchline_types::RelationId;

use crate::postgres::sys::{self, FormData_pg_class, RelFileLocator, RelationData};
use crate::postgres::{HashTable, borrow_text};

const PATH_PREFIX: &str = "file \"";

static RELATION_CACHE: HashTable = HashTable::new(c"Relcache by OID");

/// `RelIdCacheEnt` of relcache.c, which no header declares.
#[repr(C)]
struct RelationCacheEntry {
    _oid: sys::Oid,
    relation: *mut RelationData,
}

struct CachedRelation {
    oid: sys::Oid,
    file: RelationId,
    kind: u8,
    /// In the database's encoding.
    name: Vec<u8>,
}

fn list_cached_relations() -> Vec<CachedRelation> {
    // SAFETY: a relation enters the cache with its catalog row, and leaves it before it is freed.
    let copy_entry = |entry: *mut RelationCacheEntry| unsafe {
        let row = RelationData::rd_rel.read_value((*entry).relation);
        let locator = (*entry).relation.byte_add(sys::RELATION_LOCATOR_OFFSET).cast();
        CachedRelation {
            oid: FormData_pg_class::oid.read_value(row),
            file: RelationId {
                tablespace: RelFileLocator::spcOid.read_value(locator),
                database: RelFileLocator::dbOid.read_value(locator),
                number: RelFileLocator::relNumber.read_value(locator),
            },
            kind: FormData_pg_class::relkind.read_value(row) as u8,
            name: borrow_text(row.byte_add(sys::RELATION_NAME_OFFSET).cast()).to_vec(),
        }
    };
    RELATION_CACHE.list_entries().into_iter().map(copy_entry).collect()
}

/// Unlike `RelationPath::parse`, it accepts a temporary relation's `tPROCESS_NUMBER`.
fn parse_path(path: &str) -> Option<RelationId> {
    let (directory, file_name) = path.rsplit_once('/')?;
    let DatabaseDirectory { tablespace, database } = DatabaseDirectory::parse(directory.as_bytes())?;
    Some(RelationId { tablespace, database, number: file_name.split(['_', '.']).find_map(|part| part.parse().ok())? })
}

fn describe_relation(relation: &CachedRelation, relations: &[CachedRelation]) -> Vec<u8> {
    let is_owner = |owner: &&CachedRelation| relation.name == format!("pg_toast_{}", owner.oid).as_bytes();
    let (kind, subject) = match relation.kind {
        b'i' => ("index", relation),
        b'S' => ("sequence", relation),
        b'm' => ("materialized view", relation),
        b't' => relations.iter().find(is_owner).map_or(("table", relation), |owner| ("the TOAST data of table", owner)),
        _ => ("table", relation),
    };
    [kind.as_bytes(), b" \"", &subject.name, b"\""].concat()
}

/// Turns `file "base/5/16384"` in `message` into `table "orders", file "base/5/16384"`.
pub fn add_relation_name(message: &[u8]) -> Option<Vec<u8>> {
    let (prefix, suffix) = str::from_utf8(message).ok()?.split_once(PATH_PREFIX)?;
    let file = parse_path(suffix.split_once('"')?.0)?;
    let relations = list_cached_relations();
    let relation = relations.iter().find(|relation| relation.file == file)?;
    Some([prefix.as_bytes(), &describe_relation(relation, &relations), b", ", &message[prefix.len()..]].concat())
}
