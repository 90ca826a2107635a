//! Repairs a server's local WAL segments from the log, before a consumer reads them.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use branchline_postgres_format::{SegmentSize, WalDecoder, find_first_record};
use branchline_types::{Error, Lsn, PAGE_SIZE, Result};

use crate::blocking::run_blocking;
use crate::directory::ServerDirectory;
use crate::segment_reader::SegmentReader;

/// The files of one timeline in `pg_wal`.
#[derive(Clone)]
pub struct LocalWal {
    pub directory: Arc<ServerDirectory>,
    pub segment_size: SegmentSize,
    pub timeline: u32,
    /// From the server's start, which is a record boundary, to the committed LSN.
    pub range: Range<Lsn>,
}

impl LocalWal {
    fn format_path(&self, segment_lsn: Lsn) -> String {
        format!("pg_wal/{}", self.segment_size.format_file_name(self.timeline, segment_lsn))
    }

    /// Returns the end of the segment's committed whole pages, which PostgreSQL never writes again.
    fn get_final_end(&self, segment_lsn: Lsn) -> Lsn {
        let end_lsn = Lsn(self.range.end.0 - self.range.end.0 % PAGE_SIZE as u64);
        end_lsn.clamp(segment_lsn, segment_lsn + self.segment_size.get_byte_count())
    }

    /// Decodes the records that start in the segment. After an error, `segments` lists those that may have the damage.
    fn verify_records(&self, first_segment_lsn: Lsn, segments: &mut Vec<Lsn>) -> Result<()> {
        let byte_count = self.segment_size.get_byte_count();
        let mut decoder = None;
        for segment_lsn in (0..).map(|index| first_segment_lsn + index * byte_count) {
            let length = (self.get_final_end(segment_lsn) - segment_lsn) as usize;
            let file = self.directory.read_file_if_present(&self.format_path(segment_lsn))?;
            let Some(bytes) = file.filter(|_| length > 0) else { break };
            segments.push(segment_lsn);
            let bytes = bytes.get(..length).ok_or_else(|| Error::corruption("the file is truncated"))?;
            let decoder = match &mut decoder {
                Some(decoder) => decoder,
                None if self.range.start > segment_lsn => {
                    decoder.insert(WalDecoder::new(self.range.start, self.segment_size))
                }
                None => match find_first_record(bytes, segment_lsn, self.segment_size)? {
                    Some(lsn) => decoder.insert(WalDecoder::new(lsn, self.segment_size)),
                    None => break,
                },
            };
            let Some(mut input) = bytes.get((decoder.get_input_lsn() - segment_lsn) as usize..) else { break };
            while let Some(record) = decoder.decode_record(&mut input)? {
                if record.end_lsn >= first_segment_lsn + byte_count {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Does nothing if the records that start in the segment at `segment_lsn` are valid.
    pub async fn repair_segment(&self, reader: &SegmentReader, segment_lsn: Lsn) -> Result<()> {
        let local_wal = self.clone();
        let (result, segments) = run_blocking(move || {
            let mut segments = Vec::new();
            Ok((local_wal.verify_records(segment_lsn, &mut segments), segments))
        })
        .await?;
        let Err(error) = result else { return Ok(()) };
        tracing::warn!(%error, %segment_lsn, "replacing local WAL with the log's");
        for lsn in segments {
            let segment = reader.read_segment(lsn..self.get_final_end(lsn)).await?;
            // A checkpoint may have removed the file meanwhile.
            if let Some(segment) = segment
                && self.directory.has_file(&self.format_path(lsn))?
            {
                let offset = segment.first_lsn - lsn;
                self.directory
                    .open_for_update(&self.format_path(lsn))?
                    .write_all_at(&segment.bytes[offset as usize..], offset)?;
            }
        }
        Ok(())
    }
}
