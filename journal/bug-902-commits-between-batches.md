# The runbook's ending A lost commits that were made between batches

**Found by** a model-run test of incidents.

**Symptom.** An order that the application had set to 55 during a batched mistake got its older value, and a new order stayed
damaged. The commands reported nothing.

**Cause.** They copied every row from before the first batch.

**Fix.** A new section takes each row from the moment before the batch that changed it, as the difference of two branches.
That needs every batch's XID, so the first shard now stores batches, and `history --run` lists them.

Our first version missed the script's last transaction, which had 2 rows and so was no batch. After an update, the rows'
`xmin` finds such transactions. After a delete nothing does, so the commands end with a list of the rows that they did not repair.
A row that was created and deleted between two recorded batches is in no copy.

**Cost.** Two more stored values for each batch, in a ring of 1,048,576. The repair starts two servers for each batch: the case with 40
batches took 63 s on a loaded machine. Runs from before this release have no stored batches, and `--run` fails for them.

**Tests.** `ending_a_keeps_commits_between_batches` and `ending_a_keeps_commits_between_deleting_batches`, which run the
runbook's own commands.

[`revert --run`](revert.md) has since replaced those commands.
