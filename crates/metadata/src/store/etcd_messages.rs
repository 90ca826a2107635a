//! The fields of etcd's v3 gRPC messages that Branchline uses.
//!
//! They are declared here because generated etcd clients need `protoc` at build time. A `oneof` is declared as optional
//! fields, which has the same encoding.

use prost::Message;

#[derive(Clone, Message)]
pub struct Empty {}

#[derive(Clone, Message)]
pub struct ResponseHeader {
    #[prost(int64, tag = "3")]
    pub revision: i64,
    #[prost(uint64, tag = "4")]
    pub raft_term: u64,
}

#[derive(Clone, Message)]
pub struct KeyValue {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(int64, tag = "3")]
    pub mod_revision: i64,
    #[prost(bytes = "vec", tag = "5")]
    pub value: Vec<u8>,
}

/// `RangeRequest` and `DeleteRangeRequest`.
#[derive(Clone, Message)]
pub struct KeyRange {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(string, tag = "2")]
    pub range_end: String,
    /// 0 for no limit, and in a deletion.
    #[prost(int64, tag = "3")]
    pub limit: i64,
    /// 0 for the latest revision, and in a deletion.
    #[prost(int64, tag = "4")]
    pub revision: i64,
}

impl KeyRange {
    pub fn for_key(key: String) -> Self {
        Self { key, ..Self::default() }
    }
}

#[derive(Clone, Message)]
pub struct RangeResponse {
    #[prost(message, required, tag = "1")]
    pub header: ResponseHeader,
    #[prost(message, repeated, tag = "2")]
    pub kvs: Vec<KeyValue>,
    #[prost(bool, tag = "3")]
    pub has_more: bool,
}

#[derive(Clone, Message)]
pub struct PutRequest {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(bytes = "vec", tag = "2")]
    pub value: Vec<u8>,
}

pub const COMPARE_EQUAL: i32 = 0;
pub const COMPARE_GREATER: i32 = 1;
pub const COMPARE_LESS: i32 = 2;
pub const TARGET_MOD_REVISION: i32 = 2;
pub const TARGET_VALUE: i32 = 3;

#[derive(Clone, Message)]
pub struct Compare {
    #[prost(int32, tag = "1")]
    pub result: i32,
    #[prost(int32, tag = "2")]
    pub target: i32,
    #[prost(string, tag = "3")]
    pub key: String,
    #[prost(int64, optional, tag = "6")]
    pub mod_revision: Option<i64>,
    #[prost(bytes = "vec", optional, tag = "7")]
    pub value: Option<Vec<u8>>,
}

impl Compare {
    pub fn for_revision(key: String, result: i32, revision: i64) -> Self {
        Self { result, target: TARGET_MOD_REVISION, key, mod_revision: Some(revision), value: None }
    }
}

#[derive(Clone, Message)]
pub struct RequestOp {
    #[prost(message, optional, tag = "1")]
    pub range: Option<KeyRange>,
    #[prost(message, optional, tag = "2")]
    pub put: Option<PutRequest>,
    #[prost(message, optional, tag = "3")]
    pub delete_range: Option<KeyRange>,
}

impl RequestOp {
    pub fn read_range(range: KeyRange) -> Self {
        Self { range: Some(range), ..Self::default() }
    }

    pub fn put_value(key: String, value: Vec<u8>) -> Self {
        Self { put: Some(PutRequest { key, value }), ..Self::default() }
    }
}

#[derive(Clone, Message)]
pub struct ResponseOp {
    #[prost(message, optional, tag = "1")]
    pub range: Option<RangeResponse>,
}

#[derive(Clone, Message)]
pub struct TxnRequest {
    #[prost(message, repeated, tag = "1")]
    pub compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub success: Vec<RequestOp>,
    #[prost(message, repeated, tag = "3")]
    pub failure: Vec<RequestOp>,
}

impl TxnRequest {
    pub fn has_put(&self, key: &str) -> bool {
        self.success.iter().any(|operation| operation.put.as_ref().is_some_and(|put| put.key == key))
    }
}

#[derive(Clone, Message)]
pub struct TxnResponse {
    #[prost(message, required, tag = "1")]
    pub header: ResponseHeader,
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    pub responses: Vec<ResponseOp>,
}

#[derive(Clone, Message)]
pub struct WatchCreateRequest {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(string, tag = "2")]
    pub range_end: String,
    #[prost(int64, tag = "3")]
    pub start_revision: i64,
}

#[derive(Clone, Message)]
pub struct WatchRequest {
    #[prost(message, required, tag = "1")]
    pub create: WatchCreateRequest,
}

#[derive(Clone, Message)]
pub struct WatchEvent {
    #[prost(bool, tag = "1")]
    pub is_delete: bool,
    #[prost(message, required, tag = "2")]
    pub kv: KeyValue,
}

#[derive(Clone, Message)]
pub struct WatchResponse {
    #[prost(bool, tag = "4")]
    pub canceled: bool,
    #[prost(int64, tag = "5")]
    pub compact_revision: i64,
    #[prost(string, tag = "6")]
    pub cancel_reason: String,
    #[prost(message, repeated, tag = "11")]
    pub events: Vec<WatchEvent>,
}

/// `AuthenticateRequest` and `AuthUserAddRequest` (name, password), `AuthUserGrantRoleRequest` (user, role), and
/// `AuthRoleAddRequest` (name).
#[derive(Clone, Message)]
pub struct AuthRequest {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(string, tag = "2")]
    pub argument: String,
}

#[derive(Clone, Message)]
pub struct AuthenticateResponse {
    #[prost(string, tag = "2")]
    pub token: String,
}

#[derive(Clone, Message)]
pub struct StatusResponse {
    #[prost(string, tag = "2")]
    pub version: String,
    #[prost(uint64, tag = "3")]
    pub database_bytes: u64,
    /// Includes the alarms of all members, such as `memberID:1 alarm:NOSPACE`.
    #[prost(string, repeated, tag = "8")]
    pub errors: Vec<String>,
}
