//! A client that takes values from one sequence, in transactions with and without an XID.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::Clients;
use super::connection::Connection;
use crate::history::{ClientError, Database, Event, SequenceValue};

/// Each query, and whether it commits. A rollback leaves the sequence's WAL record unflushed.
const QUERIES: [(&str, bool); 3] = [
    ("SELECT nextval('generated_ids_id_seq')", true),
    ("INSERT INTO generated_ids DEFAULT VALUES RETURNING id", true),
    ("BEGIN; INSERT INTO generated_ids DEFAULT VALUES RETURNING id; ROLLBACK", false),
];

impl Clients {
    pub async fn record_sequence_value(
        &self,
        connection: &Connection,
        database: Database,
        random: &mut StdRng,
    ) -> Result<(), ClientError> {
        let &(query, is_committed) = QUERIES.choose(random).expect("not empty");
        let (interval, value) = self.recorder.measure_interval(connection.query_integer(query)).await;
        let value = SequenceValue { database, value: value?, interval, is_committed };
        self.recorder.record_event(Event::SequenceValue(value));
        Ok(())
    }
}
