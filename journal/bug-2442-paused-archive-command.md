# 2442: A paused host finished its archive command beside the next server's

**Found by** a model-run test of the fix for bug 2283. A replaced host was paused for 10 s during an encrypting command. Both commands
wrote one temporary file, and stock recovery had 0 of 50,000 rows.

**Cause.** A claim expired after 5 s without a renewal, which does not show that its command has ended. A host that was cut off, and a
branch that `writes` had left for 2 minutes, also stopped renewing while their commands continued.

**Fix.** The claim names its agent. The next server takes it after 5 s only with evidence: that agent answers that the server has no
attempt, its port refuses connections, or an operator has removed the node. Otherwise it waits 3 minutes. An agent that has exited
leaves no command, because its systemd unit kills the control group.

A running host now ends its command before that: it sends SIGHUP to the archiver's process group 2 minutes after its last renewal as
the target of `writes`, and at once if it finds the claim taken. SIGKILL would have restarted the server.

**Still open: a pause of over 3 minutes.** No rule can close this and keep archiving after a lost host. A paused host and a lost one
send the same nothing. The command of a paused host has the destination open and data in its buffers, and writes before its agent can
act; the destination is the user's, so Branchline cannot fence it. The next server must therefore either run the command at some time,
or wait for an operator after every host that is lost during a command. The second would stop the backups after an ordinary fault,
while the first harms only commands that share a temporary name. A kernel timer that kills the command would help only against
SIGSTOP, because a paused machine runs no timers. Archiving the file again afterwards repairs nothing, because such a command refuses a
destination with other contents.

An `archive_library` has no process to signal, so one that hangs for over 3 minutes overlaps in the same way.

**Cost.** If a host stops answering during a command, archiving resumes after 3 minutes instead of 5 s, unless the node is removed. A
command that runs through 2 minutes of an etcd outage is interrupted.

**Tests.** `pause_of_replaced_host_keeps_archive_valid`, `archiving_continues_after_host_stops_answering_during_its_command` and
`hung_archive_command_ends_before_next_target_of_writes_runs_it`. `long_pause_of_replaced_host_keeps_archive_valid` shows the open
part, and is expected to fail.
