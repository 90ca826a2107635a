//! Shows another node whether it uses the same bucket as this one.

use branchline_objects::classify_not_found;
use branchline_rpc::define_call;
use branchline_types::{Error, ErrorKind, Result};
use object_store::{ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};

use crate::NodeContext;

/// Served by every node. It fails if the object store gives no reliable answer.
#[derive(Debug, Serialize, Deserialize)]
pub struct HasObject {
    pub path: String,
}
define_call!(HasObject => bool);

/// Served by every node.
#[derive(Debug, Serialize, Deserialize)]
pub struct IsBucketVerified {}
define_call!(IsBucketVerified => bool);

pub(crate) async fn answer_object_check(node: &NodeContext, HasObject { path }: HasObject) -> Result<bool> {
    match has_object(&*node.objects, &path).await? {
        false if !node.health.is_bucket_verified() => Err(Error::unavailable("this node's bucket is not verified")),
        is_found => Ok(is_found),
    }
}

pub async fn has_object(objects: &dyn ObjectStore, path: &str) -> Result<bool> {
    let path = path.into();
    match objects.head(&path).await {
        Err(object_store::Error::NotFound { .. }) => match classify_not_found(objects, &path).await {
            error if error.kind == ErrorKind::Corruption => Ok(false),
            error => Err(error),
        },
        result => result.map(|_| true).map_err(Error::unavailable),
    }
}
