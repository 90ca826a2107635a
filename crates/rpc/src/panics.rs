//! Turns the panic of one request into its error. A node aborts on any other panic.

use std::panic::AssertUnwindSafe;

use branchline_types::{Error, Result};
use futures::FutureExt;

tokio::task_local! {
    static ISOLATED_SCOPE: ();
}

/// For work whose input can make it panic again on each node that repeats it, and whose caller handles an error.
pub async fn isolate_panic<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let result = ISOLATED_SCOPE.scope((), AssertUnwindSafe(work).catch_unwind()).await;
    result.unwrap_or_else(|_| Err(Error::internal("the request panicked; the node's log has the details")))
}

/// Tells a panic hook whether [`isolate_panic`] will catch the current panic.
pub fn is_panic_isolated() -> bool {
    ISOLATED_SCOPE.try_with(|()| ()).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn panic_becomes_an_error_only_inside_the_scope() {
        assert!(!is_panic_isolated());
        assert_eq!(isolate_panic(async { Ok(is_panic_isolated()) }).await, Ok(true));
        assert!(isolate_panic::<()>(async { panic!("a test's panic") }).await.is_err());
        assert!(!is_panic_isolated());
    }
}
