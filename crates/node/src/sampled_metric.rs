//! Labelled metrics that are computed at each scrape, so that a series disappears together with its subject.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;

use crate::NodeContext;

/// Label names and values. The values are not escaped, which validated names do not need.
pub type MetricLabels = Vec<(&'static str, String)>;
type Samples<V> = Vec<(MetricLabels, V)>;

pub struct HistogramSample {
    pub sum: f64,
    /// Each bucket's upper bound and its own count. The last bound is infinite.
    pub buckets: Vec<(f64, u64)>,
}

pub struct SampledMetric<V> {
    name: &'static str,
    help: &'static str,
    kind: MetricType,
    encode_value: fn(V, MetricEncoder) -> fmt::Result,
}

impl SampledMetric<u64> {
    pub fn create_gauge(name: &'static str, help: &'static str) -> Self {
        Self {
            name,
            help,
            kind: MetricType::Gauge,
            encode_value: |value, series| ConstGauge::new(value as i64).encode(series),
        }
    }

    pub fn create_counter(name: &'static str, help: &'static str) -> Self {
        Self {
            name,
            help,
            kind: MetricType::Counter,
            encode_value: |value, series| ConstCounter::new(value).encode(series),
        }
    }
}

impl SampledMetric<HistogramSample> {
    pub fn create_histogram(name: &'static str, help: &'static str) -> Self {
        let encode_value = |HistogramSample { sum, buckets }, mut series: MetricEncoder| {
            series.encode_histogram::<NoLabelSet>(sum, buckets.iter().map(|(_, count)| count).sum(), &buckets, None)
        };
        Self { name, help, kind: MetricType::Histogram, encode_value }
    }
}

impl<V: 'static> SampledMetric<V> {
    /// The registry holds a weak reference to `service`, which itself owns the registry.
    pub fn register_sampler<S: Send + Sync + 'static>(
        self,
        context: &NodeContext,
        service: &Arc<S>,
        read_samples: impl Fn(&S) -> Samples<V> + Send + Sync + 'static,
    ) {
        let service = Arc::downgrade(service);
        let read_samples =
            Box::new(move || service.upgrade().map(|service| read_samples(&service)).unwrap_or_default());
        context.metrics.lock().register_collector(Box::new(Sampler { metric: self, read_samples }));
    }
}

struct Sampler<V> {
    metric: SampledMetric<V>,
    read_samples: Box<dyn Fn() -> Samples<V> + Send + Sync>,
}

impl<V> fmt::Debug for Sampler<V> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.metric.name)
    }
}

impl<V: 'static> Collector for Sampler<V> {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let SampledMetric { name, help, kind, encode_value } = self.metric;
        let mut family = encoder.encode_descriptor(name, help, None, kind)?;
        (self.read_samples)()
            .into_iter()
            .try_for_each(|(labels, value)| encode_value(value, family.encode_family(&labels)?))
    }
}
