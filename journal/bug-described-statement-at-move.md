# An endpoint's move ended connections whose statement was described without `Sync`

**Found by** a model-run test with real drivers. Two busy asyncpg clients lost 12 connections in 19 moves.

**Symptom.** 57P01, "its request cannot be sent again", if the route changed between `Bind` and the execution.

**Cause.** The gateway repeated only whole batches of which the client had no response. These drivers get a description in mid-batch, and
postgres.js also pipelines an open batch behind others.

**Fix.** The gateway leaves such a backend as if it were lost. It prepares the described statements on the next one, compares their descriptions, and sends
the rest again. That also applies to a replica that refuses or loses the request. Admitting the transaction at its `Parse` was rejected: a statement
that was described an hour ago could then run on the previous branch.

**Cost.** One comparison for each response. Such a session cannot stay on its backend if the move is then abandoned.

**Tests.** `described_statement_survives_move_during_its_planning`, its variant for the unnamed statement, and `open_batch_behind_refused_request_survives_move`.
