# A chained transaction began on a branch that `reads` had left

**Found by** a model-run test of readers in swaps. Release cb91853 ended the connection instead.

**Symptom.** A transaction stayed on the old server in a swap, and `reads` moved. After `COMMIT AND CHAIN`, the next transaction read the
previous branch.

**Cause.** The chained transaction moved to that branch's new server, which exempted every moved reader from the check of its route.

**Fix.** A transaction's report says whether it has passed that check, and only then is it exempt. The chained one gets 40001, as without a swap.

**Cost.** One more field in the report.

**Test.** `chain_on_replaced_server_starts_no_transaction_on_previous_branch`.
