# 514: A node aborted when it could not write a log line

**Found by** a model-run test of full disks.

**Cause.** The logging library reported the failed write with `eprintln!`, which panics.

**Fix.** That report is off, so the line is dropped. Services print nothing else. **Cost.** None.

**Test.** `node_survives_full_disk_of_its_log_file`.
