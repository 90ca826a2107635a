# An import ignored options, or failed only at its cutover

**Found by** model-run tests of the operators' tools and of requests' outcomes.

|Symptom|Cause|Fix|Test|
|---|---|---|---|
|A repeated import exited with 0 and ignored new access rules and retention|It compared only the source's URI|It is refused if an option that it gives differs from the stored one|`repeated_import_applies_or_refuses_new_options`|
|With one free WAL sender, the cutover failed, and skipped its check of libraries|Every query used a replication connection|Only the copy and the stream do|`cutover_needs_only_one_wal_sender`|
|With 64 MB segments, the server did not start|`min_wal_size` must cover two segments|The import raises it and `max_wal_size` as needed|`import_of_a_source_with_large_wal_segments_starts`|
|Without a WAL sender or a slot, the import exited with 1|Nothing checked them|They are refused with 3 before the copy|`import_refuses_a_source_that_cannot_stream_its_wal`|

**Cost.** The source needs one free ordinary connection. A `min_wal_size` that the user sets too low still fails at the
cutover, whose `--set` corrects it.
