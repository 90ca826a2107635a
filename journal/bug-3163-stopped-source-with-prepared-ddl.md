# 3163: Prepared DDL on a stopped source made a cutover fail for good

**Found by** a model-run test of the fixes for bugs 2443 and 2444.

**Cause.** Only a running source was asked for its prepared transactions. Otherwise the import stopped following, and then a repair met the
transaction's lock in every attempt.

**Fix.** For a source that has shut down, the agent reads the locks from the imported two-phase state, and refuses the cutover while the import
can still follow. Both checks now include a prepared rename of the database, which blocks the agent's login. A forced cutover cannot count on
its source, so it still fails at a blocked repair, and a later `cutover --force` leaves out the locked objects. The error says what they then need.
Leaving them out in the first attempt was rejected, because nothing would tell the user.

**Cost.** One read of the start state, if the source is stopped and a repair is due. If the first attempt failed for another reason, only the
server's log names the objects that the second leaves out.

**Tests.** `cutover_from_stopped_source_with_prepared_ddl_can_be_repeated` and `forced_cutover_finishes_with_prepared_ddl`.
