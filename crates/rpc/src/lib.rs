//! Typed control calls between nodes, as JSON over HTTP. JSON lets adjacent releases interoperate in an upgrade.
//!
//! A call can be delivered more than once, or take effect after its caller's timeout, so every handler is idempotent.
//! A handler runs to completion even if its caller disconnects.
//!
//! ```
//! # use serde::{Deserialize, Serialize};
//! #[derive(Serialize, Deserialize)]
//! struct AddNumbers(u32, u32);
//! branchline_rpc::define_call!(AddNumbers => u32);
//!
//! let router = branchline_rpc::RpcRouter::new(()).add_handler(|(), AddNumbers(a, b)| async move { Ok(a + b) });
//! ```

pub mod calls;
mod client;
mod link;
mod panics;
mod server;

use std::time::Duration;

pub use client::{RpcClient, configure_http_client};
pub use link::{Link, LinkDriver};
pub use panics::{is_panic_isolated, isolate_panic};
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use server::{RpcRouter, UncertifiedClient};

/// A node closes a control connection that sends no complete request header for this long.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// A request type. Implement it with [`define_call`].
pub trait Call: Serialize + DeserializeOwned + Send + 'static {
    const METHOD: &'static str;
    type Response: Serialize + DeserializeOwned + Send + 'static;
}

#[macro_export]
macro_rules! define_call {
    ($request:ident => $response:ty) => {
        impl $crate::Call for $request {
            const METHOD: &'static str = stringify!($request);
            type Response = $response;
        }
    };
}
