# 302: A move of `writes` was completed twice

**Found by** model-run tests of incidents and of the controllers. A password that was changed right after
`endpoint set writes` returned went back to its leaked value, and a dropped superuser existed again.

**Cause.** The request and the reconciler both complete a move, and only the recording of the outcome was exclusive. The
slower one still sent `ReplaceLogins` and `AdvanceSequences` to a branch that was serving clients. `follow_logins`,
`DisableSubscriptions` and the first pass were not fenced either.

**Fix.** Each of these calls carries the etcd revisions that it was based on. The agent runs them one at a time, and reads
those revisions when a call's turn has come. A transfer ends in three steps: its outcome is recorded, which fails every
later check; the agent confirms that no call is running, or its server is fenced; and only then gateways release clients.

**Rejected.** A route version that the agent remembers is lost when its server restarts between the release and a late
call. An etcd transaction with conditions alone would be one round trip, but etcd serves it without a quorum, so the agent
reads each key.

**Cost.** Clients are held for one more etcd write, two rounds of etcd reads and up to three agent calls, and logins are
copied after the sequences instead of beside them. Not measured. A move fails if the new branch's agent cannot reach etcd.

**Tests.** `role_change_survives_slow_move`, `role_change_survives_resumed_controller`,
`slow_move_keeps_later_role_changes` and `paused_controller_keeps_later_role_changes`.

**Why `slow_move_keeps_later_role_changes` takes 150 s.** Its 12 rounds each wait 6.5 s by design. The rest is round trips over its
10 ms links, and does not grow from round to round. On a loaded machine, the second and third of three unblocked moves took, with a development
build and with cb91853: 0.5 s and 0.2 s without delay, 2.0 s and 1.3 s at 5 ms, and 3.4 s and 2.2 s at 10 ms. That is linear, at about 140
and 100 sequential round trips, so no timeout or retry is hidden in it.
