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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use branchline_types::Lsn;

    use super::*;

    /// The fields are those of release 0.2.0, whose agents swap with this release's during an upgrade.
    #[test]
    fn handover_keeps_the_encoding_of_the_previous_release() {
        let cursor: &[u8] = &[40, 32, 6, 24, 16, 4];
        let fields: [&[u8]; 14] = [
            &[7, 2, b'{', b'}', 10], // successor_id, log_json, revision
            cursor,                  // end
            &[2, 1, 40, 0],          // acknowledged_lsns
            &[1, 38],                // one chunk, and its start_lsn
            cursor,
            &[0, 2, 0xAA, 0xBB],
            &[1, 0xCC],          // wal_tail
            &[1, 1, b'w', 3],    // min_versions
            &[3, 0],             // write_fence
            &[1, 1, 1, b'w', 3], // grants
            &[1],                // allows_outbound
            &[2, 1],             // scheduled_jobs
            &[0, 1, 0],          // refuses_clients, lacks_backup, exceeds_storage_limit
            &[9, 1, 2, 5],       // catalog
        ];
        let encoded = EncodedHandover(STANDARD.encode(fields.concat()));
        let handover = ServerHandover::decode_message(&encoded).unwrap();
        assert_eq!((handover.log.get_end().lsn, &handover.wal_tail[..]), (Lsn(40), &[0xCC][..]));
        assert_eq!((handover.catalog.version, handover.catalog.remaining_lease_time), (9, Duration::new(2, 5)));
        assert_eq!(handover.encode_message().0, encoded.0);
    }
}
