# A test branch's password opened production after a move of `writes`

**Found by** a model-run test of the commands.

**Symptom.** After `endpoint set writes --branch test`, everyone with the earlier URI of `test` could log in to production as the superuser, by that branch's name.

**Cause.** The password depended only on the branch, although `uri` prints the database's from then on.

**Fix.** A server records that `writes` has reached or left it. Its agent then gives gateways no verifier for that password, and the shim refuses it to direct clients.
A reverted move changes nothing.

**Rejected without a trial.** Refusing the move: an operator inspects a restored branch through its URI before each move.

**Cost.** A program that uses the branch's URI needs a new one after the move. What a superuser wrote before the move stays. Open connections needed [another fix](bug-test-branch-session-after-move.md).

**Test.** `password_of_test_branch_ends_when_writes_moves_to_it`.
