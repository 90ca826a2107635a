# One host's wrong clock ended an undelete window, or erased all history

**Found by** a model-run test with a simulated clock for each host.

|Hosts|Symptom after the clock's correction|
|---|---|
|Three, with one down and one two days behind|A database that had been deleted seconds earlier could not be undeleted|
|Three, of which one runs most nodes and is 60 days ahead|After a change of the retention from 30 to 35 days, history started in 30 days, and every restore was refused|

**Cause.** Only cleanup counted hosts. The stored times came from the lower median over nodes, so a host had one vote for each role, and the
slow clock won a tie. `require_verified_clock` checked that enough nodes had answered, but never compared their clocks.

**Fix.** Each host has one vote, and the cluster's time needs a majority within 3 s. The last samples of silent hosts break a tie, so both
commands above succeed with the right time. Without a majority, deletions, resets, TTLs and changes of the retention fail before any change,
and no branch expires. Other requests then use the log servers' median, or the earlier of two clocks, so a tie never stores a future time.

|Rejected by reading|Reason|
|---|---|
|The fastest clock for deadlines|One fast clock would keep deleted data and expired branches for as long as its offset|
|The slowest clock for `history_start`|A clock that stepped back would claim history that cleanup had already deleted|
|The local clock in a tie|A fast controller would extend a token's lifetime, and date a new branch's time floor in the future|
|The earlier host in every tie|One slow compute host beside a host with all other nodes would block restores, which it did not before|

**Cost.** With two hosts whose clocks differ by over 3 s, those commands fail until one is corrected. So they do with two of three, on a
controller that started after the third went down. Each reading of the time groups the samples by host; that was not measured.

**Limits.** Without a majority, temporary branches, template versions and request records can still get the slow clock's time, and then end early.
`metadata restore` extends TTLs by the clock of the machine that runs it.

**Tests.** The cases of `healing/host_clocks`, of which three fail without the fix, and the unit tests in `crates/controller/src/clock.rs`.
