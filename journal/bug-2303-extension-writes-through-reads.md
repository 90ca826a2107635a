# An extension could change a page through a read-only endpoint

**Found by** a model-run test of the clients, with a C function that calls `log_newpage_buffer` in a critical section. The client got 25006
at its commit, but the change was saved.

**Cause.** The shim refused an extension's WAL calls, but not inside a critical section, where an error stops the server.

**Fix.** It also refuses an extension's exclusive buffer lock, which comes before the critical section. A second test
(bug 2448) got its lock from `RBM_ZERO_AND_LOCK`, which is now refused too. bug-3141-extension-adds-page.md covers added pages.

**Cost.** One more call for each buffer lock of an extension. Not measured.

**Tests.** `extension_cannot_change_a_page_through_a_read_only_endpoint`.
