# After a refused COPY, a swap restored another unnamed statement

**Found by** a model-run test of request outcomes.

**Symptom.** A `SELECT` ran as an earlier `DELETE`.

**Cause.** At a `CopyInResponse` the gateway forgot every request behind the `COPY`, but kept the texts of their `Parse`
messages, so later texts were read at a wrong offset.

**Fix.** It forgets only the `Sync` messages that directly follow. Any other request either ends the backend or, after a
failed copy, is answered as usual.

**Cost.** None.

**Tests.** `unnamed_statement_after_refused_copy_across_swap`, and two scripts in
`connection_is_idle_only_after_the_last_step`.
