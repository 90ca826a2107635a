//! Measures how much of the CPU that this host's servers may use is busy.

use branchline_rpc::calls::agent::MeasureCpuUtilization;
use branchline_types::{Error, Result};
use procfs::{CpuTime, CurrentSI, KernelStats};

/// Returns the idle seconds of each core in the agent's affinity mask, which its servers inherit.
fn read_idle_seconds() -> Result<Vec<f64>> {
    let mask = rustix::thread::sched_getaffinity(None).map_err(std::io::Error::from)?;
    let cores = KernelStats::current().map_err(Error::internal)?.cpu_time.into_iter().enumerate();
    let get_idle_time = |core: CpuTime| core.idle_duration() + core.iowait_duration().unwrap_or_default();
    Ok(cores.filter(|(index, _)| mask.is_set(*index)).map(|(_, core)| get_idle_time(core).as_secs_f64()).collect())
}

/// Other tenants' load counts against a cgroup's quota, so the result can be too high, and exceed 1.
pub async fn measure_cpu_utilization() -> Result<f64> {
    let (start_time, earlier) = (std::time::Instant::now(), read_idle_seconds()?);
    tokio::time::sleep(MeasureCpuUtilization::DURATION).await;
    let idle_seconds = read_idle_seconds()?.iter().sum::<f64>() - earlier.iter().sum::<f64>();
    let busy_core_count = earlier.len() as f64 - idle_seconds / start_time.elapsed().as_secs_f64();
    Ok(busy_core_count.max(0.0) / std::thread::available_parallelism()?.get() as f64)
}
