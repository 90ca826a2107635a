# Early lock release

## Problem

A commit kept its row locks until the quorum had it, so one row took one commit in each round trip: about 175 TPS at 4 ms. The
target was 10 times stock PostgreSQL with synchronous standbys. 64 clients behind a gateway need three round trips for a commit,
which bounds them at about 5,000 TPS.

## Where the commit waits

|Option|Verdict|
|---|---|
|In `send`|The transaction would end before it is durable. Swaps, write fences and the blocked signals all rely on the opposite|
|In PostgreSQL's callback just after the locks are released|Chosen. Nothing outside the commit changes|

## Which output waits

|Option|Verdict|
|---|---|
|Only that of sessions which used a table of the commit (`9c27522`)|**Wrong.** One session takes an advisory lock on a value that it read, and another's `pg_try_advisory_lock` shows it. The history checker found 107 such outputs. `NOWAIT`, `SKIP LOCKED` and `nextval` can pass a value on too|
|Exempt only plain queries on other tables|It passed the short check, but its safety rests on a list of functions and columns. Not committed|
|All of it, apart from the reply to the session's own durable commit|Chosen|

I first dismissed locks as carrying no data, which was the wrong guess.

|Trap|Guard|
|---|---|
|Each 8 kB of a long result would wait a round trip|The second delayed buffer suspends early release for the request|
|With a `Sync` after each statement, the update's reply waits while the row is locked|The reply is held while the backend has more requests. It is then also late by the next statement's CPU time|
|The reply to the agent's health probe waited, and the server was restarted|A process without shared memory is exempt|
|The hang detector took any wait for the quorum for a deadlock, also without early release|It recognizes the futex mask|

With the output wait removed, the short history check reports 284 violations, in all 10 kinds of output. With the wait it reports none.

## When to release

`benchmarks/early-release.sh` with the per-table design, on an idle 32-core machine, through the gateway; three runs of 2 s.
A *queue* meant that the committer had waited itself, or had used a table with a pending early commit.

|Measure|Off|In a queue|For any waiter|
|---|---|---|---|
|4 ms: one row, 64 autocommit clients, TPS|175, 176, 168|4,166, 4,178, 4,127|4,177, 4,186, 4,103|
|Pipelined|173, 173, 172|3,543, 3,430, 3,539|3,556, 3,584, 3,527|
|One statement at a time|48, 49, 49|50, 50, 50|50, 50, 50|
|Loopback: 64 autocommit clients|1,289, 1,197, 1,484|8,545, 8,347, 8,386|8,699, 9,228, 8,221|
|8 readers of that row, reads/s|31,235, 31,756, 30,662|8,292, 8,020, 8,301|8,205, 8,385, 8,181|
|8 readers of another table|48,494, 46,626, 46,407|73,271, 70,016, 60,154|74,264, 68,050, 59,684|
|8 readers beside 12,000 orders/s|28,686, 29,211, 30,274|30,137, 28,738, 29,578|28,509, 29,183, 30,172|
|Their p99, ms|0.89, 0.85, 0.81|0.81, 0.91, 0.83|1.07, 1.06, 0.98|
|Pipelined orders, TPS|34,430, 34,790, 37,617|35,172, 35,191, 35,735|36,003, 33,666, 36,875|
|Orders one statement at a time|25,684, 29,084, 33,104|23,135, 22,815, 25,540|19,148, 17,922, 20,487|

Releasing for any waiter raises the readers' p99, so it needs a queue. Clients that wait for each reply lost 10–23% and gain
nothing, so they no longer request a release. That change has not been measured on loopback.

## One wait for all output

Without tables, a queue means only that the committer has waited itself. These runs had 4 ms links and a load average of about
50, so only large differences count. They lasted 1 s.

|Measure|Off|On|
|---|---|---|
|One row, 64 autocommit clients, TPS|140, 143, 121|1,286, 1,264, 786|
|Pipelined|119, 142, 126|645, 695, 516|
|8 readers of another table beside it, reads/s|843, 863, 795|691, 614, 505|
|8 readers beside 4,000 orders/s|674, 810, 852|710, 840, 787|
|Pipelined orders, TPS|6,723, 7,677, 7,553|6,647, 7,737, 6,623|
|Orders one statement at a time|1,813, 1,872, 1,579|1,764, 2,027, 1,389|

## The final rule

I expected the narrower rule to cost little, but it costs more than half of the gain. A transaction that finds the row free keeps it for a
whole round trip. Also releasing while any early commit is pending restores most of the rate, as below (test builds, load average 17 to 50, 2 s).
The product has that rule, and the history checker passes with it.

|Rule|Autocommit, TPS|Peer|Pipelined, TPS|Peer|
|---|---|---|---|---|
|The committer has waited|1,084, 1,378, 1,401|125, 125, 124|774, 985, 1,037|121, 120, 117|
|Or `visible_lsn` exceeds the committed LSN|3,784, 3,115, 3,206|131, 121, 123|2,592, 2,470, 2,391|126, 98, 121|

`benchmarks/early-release.sh` with that rule, on an idle machine with 8 cores, in three alternated rounds of 3 s:

|Measure|No delay: off|On|4 ms: off|On|
|---|---|---|---|---|
|One row, 64 autocommit clients, TPS|1,090, 1,097, 1,243|4,854, 4,450, 4,477|153, 142, 145|3,703, 3,587, 3,710|
|Pipelined|1,041, 1,059, 819|3,874, 4,110, 3,016|147, 154, 146|2,993, 3,287, 3,404|
|One statement at a time|767, 824, 860|823, 715, 876|48, 33, 40|31, 36, 40|
|8 readers of that row beside it, reads/s|40,342, 38,851, 32,193|7,845, 8,205, 7,060|800, 801, 759|467, 366, 385|
|Of another table|142,300, 141,741, 121,588|40,547, 21,805, 27,419|759, 786, 834|429, 478, 457|
|8 readers beside 3,000 or 1,500 orders/s|62,362, 90,489, 95,616|80,972, 93,855, 88,352|801, 820, 865|810, 826, 822|
|Pipelined orders, TPS|12,989, 12,511, 11,968|11,328, 13,445, 12,002|5,663, 5,240, 5,507|5,595, 4,857, 5,210|
|Orders one statement at a time|9,349, 7,506, 7,267|8,147, 8,020, 7,583|1,484, 1,587, 1,551|1,538, 1,552, 1,419|

Readers in a closed loop lose most of their rate beside a saturated row, but each read waits at most one commit longer. Without
the release, each of that row's writers waits for 64 commits. So it stays on by default.
