//! The one message with which a primary makes its replacement the writer.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use branchline_compute_shared::{CatalogState, RouteState};
use branchline_log::Handover;
use branchline_rpc::calls::agent::EncodedHandover;
use branchline_types::{Error, Result};
use branchline_wire::decode_message;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct ServerHandover {
    pub log: Handover,
    /// The last bytes before the log's end, which the log servers would deliver later than this message. It can be empty.
    pub wal_tail: Bytes,
    pub routes: RouteState,
    pub catalog: CatalogState,
}

impl ServerHandover {
    pub fn encode_message(&self) -> EncodedHandover {
        EncodedHandover(STANDARD.encode(postcard::to_stdvec(self).expect("a handover serializes into memory")))
    }

    pub fn decode_message(encoded: &EncodedHandover) -> Result<Self> {
        decode_message(&STANDARD.decode(&encoded.0).map_err(Error::invalid_input)?)
    }
}
