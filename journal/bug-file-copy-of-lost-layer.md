# A file copy of a database with a lost layer stopped the branch's ingest

**Found by** a model-run test of page storage.

**Symptom.** After `CREATE DATABASE ... STRATEGY file_copy` of a template with a lost layer, reads of all other databases' later changes failed.

**Cause.** The server copied the pages from its cache, and logged one record. Ingest repeats the copy from storage, and could never pass that record.

**Fix.** Before it copies a file, the server reads that file's cached pages from the page servers too, so the statement fails before its record.
Ingest also uses an index's second copy when it lists the source's keys, so a lost layer with only dropped tables does not stop it.

**Rejected.** Storing a value that fails on read for each lost page. `SET TABLESPACE` then drops the source, so putting the object back would no longer help.

**Cost.** The statement reads the cached pages over the network. A layer that is lost between that read and the upload of the copy
still stops the ingest until it is put back, unless the page server caches it.

**Test.** `file_copy_of_database_with_lost_layer_stops_no_ingest`.
