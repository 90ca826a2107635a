# 3324: `swap --force` times out beside a transaction that has locked a catalog

**Found by** a model-run test of swaps, with an idle transaction after `REINDEX TABLE pg_statistic`. The old server stays, and nothing is lost.

**Cause.** The replacement starts with that lock, and the agent's logins show as `startup waiting`: a backend without a relation cache file
opens every cached catalog. `--force` rolls transactions back only once the replacement is ready.

**Not fixed.** No query of the agent's causes the wait, so none can avoid it. A fix must end the transaction at `--timeout`, before the
replacement is known to work, and then extend the deadline by the whole warming. We wrote no code for it, because it would end transactions
for swaps that can still fail.

**Test.** `forced_swap_rolls_back_transaction_with_catalog_lock`, which is expected to fail.
