# `WHEN query_canceled` missed a timeout that ended a read

**Found by** a model-run test of the compute. The function raised an error instead of running its handler.

**Cause.** The shim changed 58030 to 57014 only in `emit_log_hook`, after the handlers had seen the error.

**Fix.** A cancelled read pushes an error context callback, which sets the code while the error is raised and consumes the
cancellation. The recorded cause no longer amends an unrelated error that follows a caught one.

**Cost.** None.

**Tests.** `exception_handler_catches_timeout_of_read_as_query_canceled`.
