# Dropped inherited data offset file copies in the storage limit

**Found by** a fixer's reading of [an earlier fix](bug-rewind-hid-file-copy.md).

**Symptom.** A token's branch dropped five inherited databases, got four file copies of another, and was rewound to just after them. With 32 MB of its own and a limit of 20 MB, the token could create branches.

**Cause.** A rewound branch counted with the difference of two total sizes, although dropping inherited data frees nothing.

**Fix.** A page server compares the two positions for each fork of each relation, and sums only the gains.

**Cost.** None; it takes one request instead of two. A copy that was dropped again before the rewind's target counts as the discarded writes do, once `undelete` ends.

**Test.** `dropped_inherited_data_does_not_offset_file_copies_after_rewind`.
