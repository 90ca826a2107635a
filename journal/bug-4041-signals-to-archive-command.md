# 4041: The signal that ends an archive command could miss it, or reach another process group

**Found by** reading, in a model-run review of the fix for bug 2442. The cases then showed the miss: the postmaster was killed during a
command under `timeout` or `setsid`, the command continued beside the next server's, and stock recovery had 0 of 50,000 rows.

**Cause.** The agent signalled the group with the archiver's ID. Those programs leave that group. And once the group has ended, any
other can get its ID.

**Fix.** The agent keeps a pidfd of the archiver, and signals the group through it. The archiver also sets `BRANCHLINE_ARCHIVER` to its data
directory, and the agent signals the group of each process that has inherited that value.

|Rejected|Reason|
|---|---|
|Walk the archiver's descendants|They have another parent once the archiver is killed|
|A control group for each server|An agent without root cannot create one|

The agent's other signals already use a pidfd. The shim signals only its parent, whose death kills it, and `cluster` checks each
process's identity just before a signal.

**Limits.** A command that both leaves the group and clears its environment is not found, nor is a remote process. Before Linux 6.9, the
group is signalled by ID unless a new process has that ID, which does not protect a new group whose leader has exited.

**Cost.** One scan of `/proc` for each interruption. It also ends daemons that the server's commands have started, such as an SSH master.

**Tests.** `crash_during_archive_command_under_timeout_keeps_archive_valid`, `crash_during_archive_command_under_setsid_keeps_archive_valid`,
and the unit test `group_with_the_id_of_an_exited_archiver_gets_no_signal`, which simulates the reuse of an ID.
