//! Keeps computations of unbounded length from delaying the runtime's other tasks, such as probes.

/// Processing this much WAL or state takes about a millisecond, and handing over a runtime worker far less.
const MAX_INLINE_BYTES: usize = 128 << 10;

/// Runs `compute`, whose time is proportional to `input_bytes`, on this thread. For a large input, the runtime first
/// moves this worker's other tasks to another thread.
pub fn run_computation<T>(input_bytes: usize, compute: impl FnOnce() -> T) -> T {
    if input_bytes > MAX_INLINE_BYTES { tokio::task::block_in_place(compute) } else { compute() }
}

/// Like `run_computation`, for each poll of `future`.
pub async fn poll_computation<T>(input_bytes: usize, future: impl Future<Output = T>) -> T {
    let mut future = std::pin::pin!(future);
    std::future::poll_fn(|context| run_computation(input_bytes, || future.as_mut().poll(context))).await
}
