# An error blamed an endpoint that had not moved

**Found by** a model-run reproduction of earlier findings.

**Symptom.** `COMMIT; BEGIN` on a replaced server ended with "its endpoint points to another branch".

**Cause.** The gateway had one text for every refusal.

**Fix.** It gives the server's reason. The connection still ends, as docs/swap.md says.

**Cost.** None.

**Test.** `refused_request_names_replaced_server`.
