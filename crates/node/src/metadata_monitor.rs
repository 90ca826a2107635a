//! Reports the states of the metadata that need an operator.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use branchline_metadata::store::etcd::{EtcdStatus, EtcdStore};
use prometheus_client::metrics::gauge::Gauge;

use crate::NodeContext;

const STATUS_INTERVAL: Duration = Duration::from_secs(2);

impl NodeContext {
    fn register_gauge(&self, name: &str, help: &str) -> Gauge {
        let gauge = Gauge::default();
        self.metrics.lock().register(name, help, gauge.clone());
        gauge
    }

    pub(crate) async fn monitor_unknown_records(&self) -> Infallible {
        let gauge = self.register_gauge("unknown_records", "Metadata records that this node cannot decode or rewrite");
        self.metadata.monitor_unknown_records(|record_count| _ = gauge.set(record_count as i64)).await
    }

    /// The alarm is not part of the `NodeRecord`, because it prevents writing that. It never returns.
    pub async fn monitor_etcd_status(self, etcd: Arc<EtcdStore>) {
        let alarm_gauge = self.register_gauge("etcd_alarm", "1 while etcd has an alarm, and so refuses writes");
        let size_gauge = self.register_gauge("etcd_database_bytes", "The size that etcd's quota limits");
        loop {
            if let Ok(EtcdStatus { database_bytes, has_alarm }) = etcd.read_status().await {
                size_gauge.set(database_bytes as i64);
                alarm_gauge.set(has_alarm.into());
                if !self.health.has_etcd_alarm.swap(has_alarm, Ordering::Relaxed) && has_alarm {
                    tracing::error!(
                        "etcd has an alarm and refuses writes, so no server can start; see docs/operations.md"
                    );
                }
            }
            tokio::time::sleep(STATUS_INTERVAL).await;
        }
    }

    pub fn has_etcd_alarm(&self) -> bool {
        self.health.has_etcd_alarm.load(Ordering::Relaxed)
    }
}
