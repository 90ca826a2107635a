//! Delays the packets that the nodes of the namespaces send. It uses a TUN device, because not every kernel has netem.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::network::{MTU, run_ip};

const DEVICE_NAME: &str = "delay";
const MAX_QUEUED_PACKETS: usize = 10_000;

/// Delays each TCP packet that arrives on one of `interfaces` by `delay`, until the process exits.
pub(super) async fn delay_packets(interfaces: &[String], delay: Duration) -> Result<()> {
    let mut reader = create_device().context("creating a TUN device")?;
    let mut writer = reader.try_clone()?;
    // A delayed packet arrives on another interface than the route to its source address uses.
    for interface in ["all", DEVICE_NAME] {
        fs::write(format!("/proc/sys/net/ipv4/conf/{interface}/rp_filter"), "0")?;
    }
    // The kernel does not forward a packet that it has already matched to a local socket.
    fs::write("/proc/sys/net/ipv4/ip_early_demux", "0")?;
    run_ip(None, &format!("link set {DEVICE_NAME} up mtu {MTU} txqueuelen {MAX_QUEUED_PACKETS}")).await?;
    run_ip(None, &format!("route add default dev {DEVICE_NAME} table 100")).await?;
    let (sender, receiver) = mpsc::sync_channel::<(Instant, Vec<u8>)>(MAX_QUEUED_PACKETS);
    spawn_with_high_priority(move || {
        let mut buffer = vec![0; MTU];
        while let Ok(length) = reader.read(&mut buffer)
            && sender.send((Instant::now() + delay, buffer[..length].to_vec())).is_ok()
        {}
    });
    spawn_with_high_priority(move || {
        for (delivery_time, packet) in receiver {
            thread::sleep(delivery_time.saturating_duration_since(Instant::now()));
            writer.write_all(&packet).ok();
        }
    });
    for interface in interfaces {
        run_ip(None, &format!("rule add priority 20 iif {interface} ipproto 6 table 100")).await?;
    }
    Ok(())
}

/// A busy machine would otherwise add its scheduling latency to every packet.
fn spawn_with_high_priority(task: impl FnOnce() + Send + 'static) {
    thread::spawn(|| {
        rustix::process::setpriority_process(Some(rustix::thread::gettid()), -20).ok();
        task()
    });
}

#[allow(unsafe_code)]
fn create_device() -> Result<File> {
    let device = File::options().read(true).write(true).open("/dev/net/tun")?;
    let ifr_name = std::array::from_fn(|index| *DEVICE_NAME.as_bytes().get(index).unwrap_or(&0) as libc::c_char);
    // SAFETY: all zeros are a valid `ifreq`.
    let mut request = libc::ifreq { ifr_name, ..unsafe { std::mem::zeroed() } };
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short;
    // SAFETY: TUNSETIFF accesses one `ifreq`, which outlives the call.
    let result = unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) };
    ensure!(result == 0, std::io::Error::last_os_error());
    Ok(device)
}
