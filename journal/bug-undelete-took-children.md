# An undeleted branch took its successor's children

**Found by** model-run tests of the control plane and of the templates.

**Symptom.** After `undelete --as` of a reset parent's earlier data, its children reset from that data, or not at all.

**Cause.** A child finds its parent's successor by the name in the parent's record, which the undelete rewrites.

**Fix.** Before such a rename, the children of that series of resets get its latest branch as their parent. That needs no new field, unlike a successor's ID in each deleted record.

**Cost.** One etcd write for each such child.

**Tests.** `reset_parent_stays_parent_after_undelete_of_its_earlier_data` and `reset_follows_parent_after_inspection_of_its_earlier_data`.
