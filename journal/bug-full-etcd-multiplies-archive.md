# While etcd was full, log servers uploaded the same WAL every second

**Found by** a model-run test of the log and of recovery from disasters.

**Symptom.** 17 MB of WAL became 426 MB of objects in 15 s.

**Cause.** An archiver abandoned its objects when it could not record them.

**Fix.** It repeats the write with the same object. After an attempt of unknown outcome, it never deletes an object that the
archive may refer to.

**Cost.** An archiver that loses a race to a longer object leaves its own until the retention ends.

**Tests.** `full_etcd_does_not_multiply_archive_objects`.
