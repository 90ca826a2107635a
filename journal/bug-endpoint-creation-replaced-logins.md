# `endpoint create` undid `--restore-logins`

**Found by** a model-run test of the control plane.

**Symptom.** The clients of `reads` could no longer log in after a second endpoint was created on its branch.

**Cause.** The creation always copied production's logins.

**Fix.** It keeps restored logins while another endpoint points to the branch.

**Cost.** None.

**Tests.** `endpoint_creation_keeps_restored_logins_of_reads`.
