# A rewind hid file copies from the storage limit

**Found by** a fixer's reading of [an earlier fix](bug-rewind-kept-storage-limit.md).

**Symptom.** After four file copies of a database and a rewind to just after them, a token with 32 MB of live data and a limit of 20 MB could create branches.

**Cause.** A rewound ancestor counted by the length of its kept WAL, and a file copy has almost none.

**Fix.** It counts at least with the growth of its logical size up to the fork. Page servers report both sizes, and each controller caches them.

**Cost.** Two requests to a page server for each rewind. While those fail, only the WAL counts. The growth was net, which needed [another fix](bug-dropped-data-offset-file-copy.md).

**Test.** `rewind_does_not_hide_file_copies_from_storage_limit`.
