# A test branch's `direct_uri` reached production through a reused port

**Found by** a model-run test of commands' outcomes.

**Symptom.** A `DELETE` through the URI of a deleted branch removed production's rows.

**Cause.** The URI named only a port, and all branches without a token share the superuser's password.

**Fix.** It names its branch in `options`, and the shim refuses a login for another. It has a setting of its own, because the
gateways' `branchline.branch_id` also tells the shim that a gateway holds the session during a swap.

**Cost.** As with a gateway's URI, libpq then ignores `PGOPTIONS`.

**Tests.** `direct_uri_does_not_reach_another_branch`.
