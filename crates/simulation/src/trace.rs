//! The record of a run: every log line of every node, and every request to etcd and the object store that changes data.

use std::fmt::Display;
use std::io::Write;
use std::sync::LazyLock;

use parking_lot::Mutex;
use tracing_subscriber::fmt::format::Writer;

use crate::system;

#[derive(Default)]
struct Trace {
    hasher: blake3::Hasher,
    is_printed: bool,
}

static TRACE: LazyLock<Mutex<Trace>> = LazyLock::new(Mutex::default);

struct TraceWriter;

impl Write for TraceWriter {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        let mut trace = TRACE.lock();
        trace.hasher.update(bytes);
        if trace.is_printed { std::io::stderr().write_all(bytes) } else { Ok(()) }.map(|()| bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

pub fn start_trace(is_printed: bool) {
    TRACE.lock().is_printed = is_printed;
    let format_prefix: fn(&mut Writer<'_>) -> std::fmt::Result =
        |writer| write!(writer, "{:.6} {:?}", system::get_elapsed_time().as_secs_f64(), system::get_process());
    tracing_subscriber::fmt()
        .with_ansi(false)
        .with_target(false)
        .with_timer(format_prefix)
        .with_writer(|| TraceWriter)
        .init();
    std::panic::set_hook(Box::new(|panic| report_violation(panic)));
}

/// Prints the summary with a digest of the trace, and exits.
pub fn finish_run(summary: impl Display) -> ! {
    println!("{summary} trace={}", &TRACE.lock().hasher.finalize().to_hex()[..16]);
    std::process::exit(0)
}

pub fn report_violation(message: impl Display) -> ! {
    println!("violation at {:.3?}: {message}", system::get_elapsed_time());
    std::process::exit(1)
}

/// Ends the run with a violation unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            $crate::trace::report_violation(format!($($message)*))
        }
    };
}
pub(crate) use require;
