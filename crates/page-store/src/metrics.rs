//! Node-wide counters.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

macro_rules! define_metrics {
    ($($name:ident: $help:literal,)*) => {
        /// Counters since the store was opened.
        #[derive(Default)]
        pub struct Metrics {
            $(#[doc = $help] pub $name: Counter,)*
        }

        impl Metrics {
            pub(crate) fn register_counters(&self, registry: &mut Registry) {
                $(registry.register(concat!("page_store_", stringify!($name)), $help, self.$name.clone());)*
            }
        }
    };
}

define_metrics! {
    ingested_bytes: "Bytes of images and deltas that were ingested",
    backpressure_waits: "Times that ingest waited for a flush",
    compaction_waits: "Times that a flush waited for compaction",
    created_images: "Images that were stored to bound a chain of deltas",
    flushes: "Memory layers that were written as runs",
    merges: "Merges that compaction or cleanup completed",
    merge_jobs: "Key ranges that merges completed",
    reused_layer_bytes: "Bytes of layers that a merge kept without rewriting them",
    background_failures: "Failed attempts to flush, merge, publish or delete",
    fetch_rounds: "Parallel rounds of object reads that reads waited for",
    object_reads: "Read requests to the object store",
    object_read_bytes: "Bytes read from the object store",
    object_writes: "Objects written",
    object_written_bytes: "Bytes written to the object store",
    object_deletions: "Objects deleted",
    disk_cache_reads: "Sections read from the disk cache",
    disk_cache_failures: "Failed writes to the disk cache",
    damaged_sections: "Sections that failed verification, from the disk cache or the object store",
}
