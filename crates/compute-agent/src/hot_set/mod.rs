//! Hot sets: the pages that a server uses most, published by LSN so that a new server can load them in advance.

mod catalog;
mod encoding;
mod publisher;
mod streams;
mod warmer;
mod window;

pub use self::catalog::{find_latest_publication, load_latest_keys};
pub use self::publisher::HotSetPublisher;
pub use self::warmer::{Warmer, WarmingLimits, WarmingService};
