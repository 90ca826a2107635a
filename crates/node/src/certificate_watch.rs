//! Picks up a renewed certificate without a restart, and reports when the certificates expire.

use std::convert::Infallible;
use std::time::Duration;

use branchline_wire::NodeTls;
use prometheus_client::metrics::gauge::Gauge;
use x509_parser::parse_x509_certificate;

use crate::NodeContext;

pub const CERTIFICATE_RELOAD_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the earliest expiry of the node's and the authorities' certificates, in seconds since 1970.
fn find_expiry(tls: &NodeTls) -> Option<i64> {
    let read_expiry = |bytes: &Vec<u8>| Some(parse_x509_certificate(bytes).ok()?.1.validity().not_after.timestamp());
    tls.list_certificates().iter().filter_map(read_expiry).min()
}

pub async fn watch_certificate(context: &NodeContext) -> Infallible {
    let Some(tls) = &context.tls else { return std::future::pending().await };
    let expiry: Gauge = Gauge::default();
    let help = "When the node's certificate or an authority's expires";
    context.metrics.lock().register("certificate_expiry_timestamp_seconds", help, expiry.clone());
    let mut was_valid = true;
    loop {
        expiry.set(find_expiry(tls).unwrap_or(0));
        tokio::time::sleep(CERTIFICATE_RELOAD_INTERVAL).await;
        let tls = tls.clone();
        let host = context.get_host().to_owned();
        let Ok(result) = tokio::task::spawn_blocking(move || tls.reload_certificate(&host)).await else { continue };
        if let (Err(error), true) = (&result, was_valid) {
            tracing::error!(%error, "the certificate on disk is unusable, so the node keeps the one that it has");
        }
        was_valid = result.is_ok();
    }
}
