# 3063: A replaced server that crashed during its archive command stopped archiving for 2 minutes

**Found by** a model-run test of the fix for bug 2283, which caused it. The new server archived its first file after 127 s.

**Cause.** The agent waited for the replaced server's archiver without watching its postmaster, and renewed the claim meanwhile.

**Fix.** The wait ends when the postmaster exits. The agent then kills the command, and the claim expires after 5 s.

**Test.** `archiving_resumes_after_crash_of_replaced_server`.
