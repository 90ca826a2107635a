//! Keeps each branch's recent PostgreSQL log lines in memory, also after its server has stopped or moved.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use branchline_rpc::calls::server_logs::{ReadServerLog, ServerLogLine};
use branchline_types::{BranchId, Timestamp};
use parking_lot::Mutex;

const MAX_BUFFER_BYTES: usize = 1 << 20;
/// The number of branches without a server on this host whose lines are kept.
const MAX_INACTIVE_LOG_COUNT: usize = 128;

#[derive(Default)]
struct LineBuffer {
    lines: VecDeque<ServerLogLine>,
    /// The sum of `get_memory_bytes` over `lines`.
    byte_count: usize,
    last_discarded_time: Timestamp,
}

fn get_memory_bytes(line: &ServerLogLine) -> usize {
    size_of::<ServerLogLine>() + line.text.len()
}

impl LineBuffer {
    fn get_last_time(&self) -> Timestamp {
        self.lines.back().map_or(self.last_discarded_time, |line| line.time)
    }
}

#[derive(Clone)]
pub struct BranchLog {
    /// `DATABASE/BRANCH`.
    pub name: String,
    buffer: Arc<Mutex<LineBuffer>>,
}

impl BranchLog {
    pub fn append_line(&self, text: String) {
        let mut buffer = self.buffer.lock();
        let line = ServerLogLine { time: Timestamp::now().max(Timestamp(buffer.get_last_time().0 + 1)), text };
        buffer.byte_count += get_memory_bytes(&line);
        buffer.lines.push_back(line);
        while buffer.byte_count > MAX_BUFFER_BYTES {
            let line = buffer.lines.pop_front().expect("byte_count is positive");
            buffer.byte_count -= get_memory_bytes(&line);
            buffer.last_discarded_time = line.time;
        }
    }
}

#[derive(Default)]
pub struct ServerLogs(Mutex<HashMap<BranchId, Arc<Mutex<LineBuffer>>>>);

impl ServerLogs {
    pub fn open_log(&self, branch: BranchId, name: String) -> BranchLog {
        let mut buffers = self.0.lock();
        let buffer = buffers.entry(branch).or_default().clone();
        let inactive_buffers = buffers.iter().filter(|(_, buffer)| Arc::strong_count(buffer) == 1);
        let mut last_times: Vec<_> =
            inactive_buffers.map(|(branch, buffer)| (buffer.lock().get_last_time(), *branch)).collect();
        last_times.sort_unstable();
        for (_, branch) in last_times.iter().rev().skip(MAX_INACTIVE_LOG_COUNT) {
            buffers.remove(branch);
        }
        BranchLog { name, buffer }
    }

    pub fn read_lines(&self, ReadServerLog { branch, after }: ReadServerLog) -> Vec<ServerLogLine> {
        let Some(buffer) = self.0.lock().get(&branch).cloned() else { return Vec::new() };
        let buffer = buffer.lock();
        let gap_marker = (after < buffer.last_discarded_time).then(|| ServerLogLine {
            time: buffer.last_discarded_time,
            text: "(lines are missing here; the compute agent's own log has them)".to_owned(),
        });
        let first_index = buffer.lines.partition_point(|line| line.time <= after);
        gap_marker.into_iter().chain(buffer.lines.range(first_index..).cloned()).collect()
    }
}
