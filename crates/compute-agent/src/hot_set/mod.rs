//! Hot sets: the pages that a server uses most, published by LSN so that a new server can load them in advance.

mod catalog;
mod encoding;
mod follower;
mod publisher;
mod source;
mod streams;
mod warmer;
mod window;

pub use self::follower::follow_hot_sets;
pub use self::publisher::{HotSetPublisher, Publication};
pub use self::source::PublishedHotSets;
pub use self::warmer::{Warmer, WarmingLimits, WarmingService};
