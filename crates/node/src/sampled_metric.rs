//! Labelled metrics that are computed at each scrape, so that a series disappears together with its subject.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;

use crate::NodeContext;

/// Label names and values. The values are not escaped, which validated names do not need.
pub type MetricLabels = Vec<(&'static str, String)>;
type Samples = Vec<(MetricLabels, u64)>;

#[derive(Debug)]
pub struct SampledMetric {
    name: &'static str,
    help: &'static str,
    kind: MetricType,
}

impl SampledMetric {
    pub fn create_gauge(name: &'static str, help: &'static str) -> Self {
        Self { name, help, kind: MetricType::Gauge }
    }

    pub fn create_counter(name: &'static str, help: &'static str) -> Self {
        Self { name, help, kind: MetricType::Counter }
    }

    /// The registry holds a weak reference to `service`, which itself owns the registry.
    pub fn register_sampler<S: Send + Sync + 'static>(
        self,
        context: &NodeContext,
        service: &Arc<S>,
        read_samples: impl Fn(&S) -> Samples + Send + Sync + 'static,
    ) {
        let service = Arc::downgrade(service);
        let read_samples =
            Box::new(move || service.upgrade().map(|service| read_samples(&service)).unwrap_or_default());
        context.metrics.lock().register_collector(Box::new(Sampler { metric: self, read_samples }));
    }
}

struct Sampler {
    metric: SampledMetric,
    read_samples: Box<dyn Fn() -> Samples + Send + Sync>,
}

impl fmt::Debug for Sampler {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.metric.fmt(formatter)
    }
}

impl Collector for Sampler {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let SampledMetric { name, help, kind } = self.metric;
        let mut family = encoder.encode_descriptor(name, help, None, kind)?;
        for (labels, value) in (self.read_samples)() {
            let series = family.encode_family(&labels)?;
            match kind {
                MetricType::Counter => ConstCounter::new(value).encode(series)?,
                _ => ConstGauge::new(value as i64).encode(series)?,
            }
        }
        Ok(())
    }
}
