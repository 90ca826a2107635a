# A move of `writes` in a swap's pause ended open transactions

**Found by** a model-run check of recorded histories.

**Symptom.** `READ COMMITTED` transactions that had not written ended with 57P01, because they "began on another branch".

**Cause.** The swap had counted them as movable, but only a transaction of a read-only endpoint followed its branch after its endpoint had left.

**Fix.** A transaction on `writes` does so too. It restarts with its connection's route version, so it may write until the fence closes, and never
commits a write afterwards. Making the move wait for the switch was rejected, because a gateway can still see the two in either order.

**Cost.** The fence does not wait for a transaction that has not yet restarted, so its write can fail earlier than after 5 s.

**Test.** `short_reader_on_writes_survives_a_swap_beside_a_move`.
