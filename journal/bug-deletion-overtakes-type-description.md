# A branch's deletion ended connections that had just left it

**Found by** a model-run test of the fix for [rounded parameters](bug-parameter-after-lost-server.md), which caused it.

**Symptom.** `endpoint set` and then `branch delete` ended 3 to 11 of 16 connections with 57P01, if they had prepared a statement with a composite parameter.

**Cause.** A connection without a backend logs in to the previous branch to describe those types, and nothing waited for that.

**Fix.** Every deletion of a branch, also an expiry or a replacement, first asks the gateways with `WaitForFinalTypes`. A wait in the move was
rejected: it would delay a restore whose previous branch hangs.

**Cost.** A deletion takes one call to each gateway, 1 s if one hangs, and up to 10 s while such connections wait for the branch.

**Test.** `composite_parameter_survives_move_and_deletion`.
