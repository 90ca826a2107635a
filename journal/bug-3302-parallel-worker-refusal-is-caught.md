# A handler caught the refusal in a parallel worker

**Found by** a model-run test of the checks of running requests on replaced servers.

**Symptom.** After a swap and unrelated DDL, a function with `EXCEPTION WHEN OTHERS` reported a readable table as unreadable.

**Cause.** A worker raised 40001, and not the cancellation of `refuse_statement`, because its leader could not recognize that as a refusal.

**Fix.** A worker raises the cancellation too, and the leader recognizes its message. A related mistake was found by reading: the check
after a caught catalog error raised an ERROR inside the catch block of any language, which would jump over the frames of an interpreter.
Outside PL/pgSQL it now raises FATAL. That part has no test, because the bundled PostgreSQL has only PL/pgSQL.

**Cost.** In another language, such a refusal, or a cancellation during its wait, ends the connection.

**Test.** `exception_handler_in_parallel_worker_hides_no_refusal_after_swap`.
