//! Names the empty objects that nodes rewrite to probe the store.

use branchline_types::NodeName;
use object_store::path::Path;

const PROBE_PREFIX: &str = "health-probe";

/// Each node has its own object, because some services allow only one write per second and key.
pub fn build_probe_path(node: &NodeName) -> Path {
    format!("{PROBE_PREFIX}s/{node}").into()
}

pub(crate) fn is_probe_path(path: &Path) -> bool {
    path.as_ref().starts_with(PROBE_PREFIX)
}
