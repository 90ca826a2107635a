//! The objects of each PostgreSQL database that hold rows.

use branchline_types::Result;
use futures::future::try_join_all;
use serde::Deserialize;

use crate::session::SessionPool;

/// A connection limit of -2 marks an interrupted `DROP DATABASE`.
const DATABASES_QUERY: &str = "SELECT json_build_array(datname, encoding = pg_char_to_encoding('UTF8'))::text \
    FROM pg_database WHERE datconnlimit <> -2 ORDER BY datname";
/// A partition's key can be valid while that of its partitioned table is not.
const FOREIGN_KEYS_QUERY: &str = "SELECT json_build_object('name', conname, 'table_name', conrelid::regclass::text, \
    'definition', pg_get_constraintdef(oid), 'is_validated', convalidated, 'table_oids', ARRAY[conrelid, confrelid]::int8[], \
    'column_pairs', (SELECT json_agg(ARRAY[child.attname, parent.attname]) FROM unnest(conkey, confkey) pair (child, parent) \
        JOIN pg_attribute child ON (child.attrelid, child.attnum) = (conrelid, pair.child) \
        JOIN pg_attribute parent ON (parent.attrelid, parent.attnum) = (confrelid, pair.parent)))::text \
    FROM pg_constraint WHERE contype = 'f' AND NOT EXISTS (SELECT FROM pg_constraint parent WHERE parent.oid = pg_constraint.conparentid \
        AND (parent.convalidated OR parent.conrelid = pg_constraint.conrelid)) \
    AND conrelid NOT IN (SELECT oid FROM pg_class WHERE relpersistence = 't')";
const VIEWS_QUERY: &str =
    "SELECT oid::regclass::text FROM pg_class WHERE relkind = 'm' AND relispopulated ORDER BY pg_class.oid";

pub struct Database {
    pub name: String,
    pub is_utf8: bool,
    pub tables: Vec<Table>,
    pub foreign_keys: Vec<ForeignKey>,
    pub populated_views: Vec<String>,
    pub has_large_objects: bool,
}

#[derive(Deserialize)]
pub struct Table {
    /// `SCHEMA.NAME`, as `quote_ident` quotes it.
    pub name: String,
    /// The quoted name without the schema.
    pub alias: String,
    pub columns: Vec<Column>,
    /// The table itself and all of its partitions.
    pub members: Vec<Member>,
    /// The foreign tables among its partitions and inheritance children, at any depth.
    pub foreign_descendants: Vec<String>,
}

impl Table {
    pub fn count_blocks(&self) -> u64 {
        self.members.iter().map(|member| member.estimated_block_count).sum()
    }
}

#[derive(Deserialize)]
pub struct Column {
    pub name: String,
    pub quoted_name: String,
    pub type_name: String,
    /// Without domains and type modifiers.
    pub base_type_name: String,
    pub is_citext: bool,
    pub has_negative_scale: bool,
    pub has_nondeterministic_collation: bool,
    pub is_generated: bool,
    /// It is a virtual column that is computed from `tableoid`.
    pub reads_table_oid: bool,
    /// Whether its type is or contains a composite type with a dropped attribute.
    pub has_dropped_attribute: bool,
}

#[derive(Deserialize)]
pub struct Member {
    pub oid: u32,
    pub name: String,
    /// False for a partitioned table.
    pub has_rows: bool,
    /// Its statistics include the rows of partitions or inheritance children.
    pub has_children: bool,
    pub is_heap: bool,
    pub is_unlogged: bool,
    pub has_dropped_column: bool,
    estimated_block_count: u64,
}

/// In each pair, the referencing side is the first.
#[derive(Deserialize)]
pub struct ForeignKey {
    pub name: String,
    pub table_name: String,
    pub definition: String,
    pub is_validated: bool,
    pub table_oids: [u32; 2],
    pub column_pairs: Vec<[String; 2]>,
}

pub async fn load_databases(pool: &SessionPool<'_>) -> Result<Vec<Database>> {
    let names: Vec<(String, bool)> = pool.open_session(None).await?.query_json(DATABASES_QUERY).await?;
    try_join_all(names.into_iter().map(async |(name, is_utf8)| {
        let session = pool.open_session(Some(&name)).await?;
        Ok(Database {
            name,
            is_utf8,
            tables: session.query_json(include_str!("tables.sql")).await?,
            foreign_keys: session.query_json(FOREIGN_KEYS_QUERY).await?,
            populated_views: session.query_texts(VIEWS_QUERY).await?,
            has_large_objects: !session.query_texts("SELECT '' FROM pg_largeobject_metadata LIMIT 1").await?.is_empty(),
        })
    }))
    .await
}
