# 3321: After an edit of `archive_command` and a return of `writes`, recovery silently ended at the next swap

**Found by** a model-run test of the fix of bug 3222, which caused it. The archive moved while `writes` was on a restored branch. After a
swap, the command was edited, and `writes` returned. Stock recovery of a new base backup succeeded with 1,000 of 2,000 rows.

**Cause.** History files were resent one at a time, and a refused one stood for the rest. The archive refused `4.history`, which it had with
other contents, so it never got 3 and 2. Ascending order had the mirror image, bug 3222. A destination that was used before can lack any
subset, so neither an order nor resending from both ends is enough.

**Fix.** Each resent file is a pending file of its own, marked `is_resent`. Its refusals say nothing about another file, and three backoffs
end only its own attempts.

**Cost.** PostgreSQL spends 2 s on each refusal, and a command can refuse more than 128 files after `metadata restore`. Two rules keep
that from stalling the segments: with eight refused files pending, ready segments precede the remaining resent files, and the backoffs are
staggered. Such a command still fails at least three times for each file. After an outage of the destination, resent files arrive in any
order. These costs follow from the code and were not measured.

**Tests.** `new_backup_recovers_after_edit_of_archive_command_and_return_of_writes`, and the schedule's
`refused_resent_file_holds_back_no_other` and `many_refused_resent_files_hold_back_neither_segments_nor_the_missing_file`. The unit test of
an outage expects the same three files in the order of their rotation.
