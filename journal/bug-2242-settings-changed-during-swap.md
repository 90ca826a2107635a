# 2242: A swap's first commits ignored a setting that had changed during the swap

**Found by** a model-run test of the fix of [513](bug-513-ignored-updates.md). The requests that the pause held were acknowledged without
the new synchronous replica.

**Cause.** A replacement kept the settings of its start, and the reload after its promotion raced with those requests.

**Fix.** A replacement whose settings are outdated restarts at its next status call, as a standing standby does. The
[last such call](bug-2244-handover-to-exited-replacement.md) is in the pause. A reload would have left settings that need a restart pending.

**Cost.** `database update --set` during a swap repeats the warming. The check uses the replacement's cache of etcd, so it can miss a change
that this cache has not received.

**Test.** `synchronous_standby_names_from_during_swap_applies_to_first_commits`.
