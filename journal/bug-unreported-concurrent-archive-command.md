# Nothing reported an archive command that ran beside its successor's

**Found by** the review of [the paused command](bug-2442-paused-archive-command.md), which no agent can stop in time.

**Symptom.** After a pause of over 3 minutes, two commands with one temporary name corrupted a segment, and only a recovery showed it.

**Fix.** The resumed agent records an `archive` event that names the file. It does so if it finds its claim taken, or if the attempt ends over 3 minutes after the last
renewal. That prevents nothing, so `long_pause_of_replaced_host_keeps_archive_valid` still fails.

An event of the server that takes the claim was rejected, because it would follow every lost host.

**Cost.** A new kind of event. While a node of an earlier release is registered, only the agent's log has it.

**Test.** `resumed_host_reports_file_of_its_archive_command`.
