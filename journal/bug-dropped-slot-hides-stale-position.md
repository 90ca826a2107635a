# A subscriber skipped commits if its later slot was dropped before `writes` returned

**Found by** a model-run test of the clients.

**Symptom.** The subscriber resumed the earlier branch's slot at the later branch's LSN, without an error.

**Cause.** [The return](bug-3028-stale-slot-after-return.md) compared only the names of existing slots, but a consumer's position outlives its slot.

**Fix.** A branch's pin keeps the name of every logical slot that it has had. The slots with which a subscription copies tables are left out. Over 256
names count as unknown, so a return then drops every unused logical slot.

The first version only polled the slots every 500 ms, and the case's slot exists for 300 ms. A drop now leaves a file for the agent.

**Cost.** One small record for each branch that has had a logical slot. A return can drop a slot whose name the other branch had only long ago.
The names trail the server by up to 500 ms.

**Test.** `subscriber_skips_no_commit_silently_when_writes_returns_after_drop_of_its_slot`.
