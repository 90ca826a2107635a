//! Object names: `BRANCH_PREFIX/layers/SHARD-GENERATION-ID.KIND`. No name is written twice with different contents.

use branchline_types::{BranchId, Generation, ShardId};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum ObjectKind {
    Layer,
    Directory,
    Manifest,
    /// Has the identifier and the bytes of a manifest. Unlike a run, a manifest cannot be rebuilt from the log.
    ManifestCopy,
    Snapshot,
    SnapshotCopy,
    IndexCopy,
}

impl ObjectKind {
    const ALL: [Self; 7] = [
        Self::Layer,
        Self::Directory,
        Self::Manifest,
        Self::ManifestCopy,
        Self::Snapshot,
        Self::SnapshotCopy,
        Self::IndexCopy,
    ];

    fn get_extension(self) -> &'static str {
        match self {
            Self::Layer => "layer",
            Self::Directory => "run",
            Self::Manifest => "manifest",
            Self::ManifestCopy => "manifest-copy",
            Self::Snapshot => "snapshot",
            Self::SnapshotCopy => "snapshot-copy",
            Self::IndexCopy => "indexes",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct ObjectName {
    /// Random, so that it alone identifies the object in caches and checksums.
    pub id: u128,
    /// The shard that wrote the object. After a split, other shards read it.
    pub shard: ShardId,
    pub generation: Generation,
    pub kind: ObjectKind,
}

pub(crate) fn get_layer_prefix(branch: BranchId) -> Path {
    format!("{}/layers", branch.get_object_prefix()).into()
}

impl ObjectName {
    pub fn get_path(&self, branch: BranchId) -> Path {
        let Self { id, shard, generation, kind } = self;
        format!("{}/{shard}-{generation}-{id:032x}.{}", get_layer_prefix(branch), kind.get_extension()).into()
    }

    /// Only a directory has this second path. It is written and deleted with the first, but earlier releases wrote none.
    pub fn get_copy_path(&self, branch: BranchId) -> Option<Path> {
        (self.kind == ObjectKind::Directory).then(|| format!("{}-copy", self.get_path(branch)).into())
    }

    /// Returns the name of a manifest or a snapshot, and that of its copy.
    pub fn list_copies(self) -> [Self; 2] {
        let kind = if self.kind == ObjectKind::Snapshot { ObjectKind::SnapshotCopy } else { ObjectKind::ManifestCopy };
        [self, Self { kind, ..self }]
    }

    pub fn parse_path(path: &str) -> Option<Self> {
        let (stem, extension) = path.rsplit_once('/')?.1.split_once('.')?;
        let extension = if extension == "run-copy" { "run" } else { extension };
        let mut fields = stem.splitn(3, '-');
        Some(Self {
            shard: ShardId(fields.next()?.parse().ok()?),
            generation: Generation(fields.next()?.parse().ok()?),
            id: u128::from_str_radix(fields.next()?, 16).ok()?,
            kind: ObjectKind::ALL.into_iter().find(|kind| kind.get_extension() == extension)?,
        })
    }
}
