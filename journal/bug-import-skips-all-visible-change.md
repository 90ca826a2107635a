# After an import, an index-only scan returned a deleted row

**Found by** the review of [the check of page images](bug-import-image-check-had-gaps.md), which suspected the first way. Both were then reproduced.

**Symptom.** A page of the source had a wrong LSN, which its WAL passed during the copy. The cutover succeeded, and the visibility map was wrong.

|Page with the wrong LSN|Change that redo skipped|Effect|
|---|---|---|
|Heap|`VACUUM` set its all-visible flag|The map had the bit, and no later `DELETE` cleared it|
|Visibility map|A `DELETE` cleared a bit|The bit stayed|

**Cause.** These changes need no image, so their lack of one reveals no wrong LSN.

**Fix.** The copy lowers the LSN of each heap and map page to the start LSN, so redo skips nothing. [That was rejected once](bug-import-skips-change-below-wrong-lsn.md),
because a change could be applied twice. Now every other change without an image fails the import, and these two can be repeated. Index pages keep their LSNs,
because GiST compares them with those of other pages.

**Cost.** At most one more memory copy of each chunk that has a page newer than the start.

**Tests.** `import_marks_page_with_wrong_lsn_all_visible` and `import_clears_bit_of_visibility_map_with_wrong_lsn`.
