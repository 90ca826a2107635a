# A terminated backend reported 58030

**Found by** a model-run recorder of client histories. `pg_terminate_backend` of a backend that waited for a page server gave its
client an I/O error.

**Cause.** The wait ended for a termination, but its error recorded only a cancellation.

**Fix.** Both use `find_pending_interrupt`, so the code is 57P01.

**Cost.** None.

**Tests.** `terminated_backend_reports_no_io_error`.
