# Warming spare backends

Functions are no longer warmed (bug-202-warming-settings.md), and the plans of statements are discarded (bug-warmed-analysis.md). The rest still applies.

## Problem

After a swap's pause every connection runs its first transaction in the same millisecond, so the commit gap includes
connections per core times that transaction's CPU. A spare backend only described and explained its prepared statements
(connection-moves.md). Its first call of the TPC-C-like procedures took 9.3 ms of CPU, against 2.0 ms later. A client that
prepared nothing got no warming. Under sysbench, nearly every first transaction also waited for a page server.

## Design

Each backend reports a *cache profile* with its session state, after 8, 16, 32... transactions, and then every 2,048. The
gateway keeps its bytes, and passes them to the spare backend, whose shim (`crates/shim/src/warming/`) loads:

|Part|What it loads|
|---|---|
|Catalogs|The same keys in each catalog cache, including absent rows, and the type cache|
|Relations|The same relations, with partitions, B-tree metapages, and the first pages of both maps|
|Plans|Each statement's generic plan, and the costs of its custom plans, so PostgreSQL skips its five trial plans|
|Functions|Compiled PL/pgSQL functions and triggers, with their queries' plans|
|Foreign keys|The queries of insertion checks|
|Page tables|Program text, and the shared memory if it has huge pages|

A standby also fetches its newest SLRU segments when it starts. A restore sends no profile: its server has few pages yet,
so the route would wait for many round trips. That is reasoned, not measured.

Nothing executes. Each step is a read-only transaction that is rolled back, with a lock timeout of 1 ms. Hooks refuse the
executor and users' functions, and a PL/pgSQL plugin ends a call before its first declaration.

|Rejected without building|Why|
|---|---|
|Replaying recorded `Bind` messages six times|Gateways would keep users' parameters, and it misses functions, foreign keys and unprepared statements|
|One profile for the whole server|Every backend would load what any one uses|
|Asking the old backend at the swap|It would delay that client's next request|
|A subtransaction for each step|A conflict with recovery is fatal there. Whole transactions count as rollbacks, so the shim subtracts them|

Two shortcuts would change results, and have a test. A function that is compiled under another `search_path` keeps the
wrong variable types. A query that is analyzed before its `record` variable is assigned fails at its first execution. So
the profile has hashes of the path and of the analysis, and whatever differs is discarded.

## Measurements

A temporary probe in the shim recorded each backend's CPU time, page faults and page-server waits at the end of its first
31 transactions. 8 clients at 100 TPS, about 60 MB, a development build, 32 cores with a load average near 180. Runs with
a 4 ms round trip and with none are pooled. Values are medians of 21 to 48 backends, from at least three swaps each. *Simple*
is pgbench without prepared statements.

|Before; after|Orders|Procedures|Statements|pgbench|Simple|sysbench|
|---|---|---|---|---|---|---|
|First sample, ms|1.43; 1.00|9.3; 2.7|11.2; 6.4|4.3; 3.5|6.3; 4.7|11.4; 10.5|
|Transactions in that sample, usually|1|1|2|2|2|2|
|A later transaction, ms|0.68|2.0|3.1|1.6|2.3|4.8|
|Extra CPU in the first six, ms|1.8; 0.7|13.6; 3.2|13.1; 7.6|5.2; -0.1|2.3; -0.3|8.5; 2.2|
|Page faults in the first sample|20; 13|194; 29|111; 44|14; 17|94; 27|62; 64|
|Its page misses, over all backends|0/48; 0/48|3/29; 0/26|5/24; 0/24|0/26; 0/32|2/31; 0/32|20/21; 0/31|
|The warming itself, ms|2.6; 3.7|0.3; 11.3|8.5; 10.1|2.7; 3.3|0.1; 3.0|8.1; 7.4|

The first sample includes the restoration of the session's state. The probe lost one boundary when a connection moved
after its `BEGIN`, which we first took for a regression. So we also read `/proc/PID/schedstat` for one `psql` session with
pgbench's statements. In five alternated pairs of swaps, its first transaction took 5.6 to 23.7 ms before, and 1.8 to 2.8 ms
after. Later ones took 0.7 to 3.7 ms.

### Each part's own gain

The first sample with only that part switched off, as ms; page faults. Cells have 7 to 32 backends, often from one swap.
The two TPC-C-like mixes draw their transactions at random, so only their page faults are reliable.

|Switched off|Orders|Procedures|Statements|pgbench|Simple|sysbench|
|---|---|---|---|---|---|---|
|Nothing|1.00; 13|2.7; 29|6.4; 44|3.5; 17|4.7; 27|10.5; 64|
|Catalogs|1.11; 11|3.5; 47|6.1; 44|3.5; 13|7.5; 41|11.6; 65|
|Relations, and so foreign keys|1.39; 25|5.3; 106|10.6; 103|3.7; 14|5.8; 37||
|Plans|1.40; 23|1.9; 27|9.4; 90|4.5; 24|4.8; 26|14.7; 60|
|Functions||3.3; 112|||||
|Foreign keys|||9.1; 100||||
|Page tables|1.06; 22|2.5; 39|4.5; 47|3.4; 26|5.1; 54||
|The checksum library's initialization|1.03; 14|||3.5; 17|4.7; 27||
|Nothing, and private memory is populated too|0.61; 2|1.9; 10||3.1; 15|4.6; 13||

- Page tables save faults, but no CPU that these runs resolve. With a 1 GB cache there are only 500 huge pages; we expect
  more at 50 GB, and did not measure it. The checksum's gain is not resolved either.
- Populating private memory is not in the code. It copies all inherited data for each backend, and an earlier swap showed no
  gain: 0.83 ms against 0.79 for orders. It deserves a run on a quiet machine.
- Collecting a profile costs the old backend about 0.5 ms the first time, and 0.2 ms the second.

### The unexplained misses

We expected SLRU misses. There were none, because these databases have one segment, which replay opens. The SLRU fetch is
therefore only tested (`replacement_has_its_status_files_before_the_switch`), not timed.

The misses were the **root pages of free-space maps**, one for each table that receives insertions. Until a vacuum writes
it, that page is all zeros, and the page cache stores no such page, so loading the hot set did not help. A new backend has no
target block, so its first insertion reads the root: one round trip for each table, in sequence. Spare backends now read
both upper levels into the shared buffers.

## Planning ahead again

Without warmed plans, a first order transaction took 3.2 times the CPU of a later one. The invariant is now that **a warmed plan is
first used only under the role and the settings of its planning**. PostgreSQL has no hook before `Bind` or for a change of a setting.

|Option|Verdict|
|---|---|
|Compare in `ExecutorStart`|Too late: the portal already has the plan|
|Return the warmed plan from `planner_hook` if the analysis is equal|Not built. It repeats the analysis, and the planner reads settings too|
|Discard at each `SET` and `set_config`|Not built. It is a list of an open set, and a pool that sets the same values again would lose its plans|
|Hash the role and all session-level settings whenever a request ends, while a warmed plan is unused|Chosen. Nothing runs between that moment and the next `Bind`, apart from the cases below|

- `EXECUTE` evaluates its arguments, and `Bind` checks a domain, before they get the plan. So any utility statement that could run `EXECUTE`
  discards the unused plans, and only statements with built-in parameter types are planned.
- PostgreSQL applies a reload after it has read a message. That one `Bind` gets a plan from before the reload, as it would on a stock server.
- `in_hot_standby` changes at the promotion, so the hash omits it.
- The comparisons end once every plan has been used, or after 128, by discarding the rest.

The first version formatted every value for its hash, and made all 512 comparisons even when every plan had been used. That probably explains
why its saturated worst second was 66–72%, against 82–88% on 204a753. The hash now reads the variables directly.

Median backend CPU of 12 connections with three prepared statements, in µs. Three development builds ran at the same time on a loaded machine,
with three swaps each:

|Build|First transaction|The next 17|
|---|---|---|
|No warmed plans|2,087, 2,173, 2,464|1,200, 1,301, 1,327|
|First version|1,362, 2,054, 2,314|1,505, 1,653, 1,654|
|Direct hash, until all plans are used|1,639, 1,998, 2,082|1,331, 1,406, 1,416|

So a first transaction still takes 1.2 to 1.6 times a later one, against 1.7 to 1.9. The saturated row then had
[76–85%](swap-measurements.md#the-causes-of-those-misses).

`first_use_of_warmed_plan_equals_a_new_analysis` compares first uses with a new analysis, after random changes before the preparation,
between it and the switch, and in the transaction.

## What remains

- PL/pgSQL's simple expressions, cursors and exception handlers, SQL functions, and the checks on a referenced table stay cold.
- A session with fewer than about eight transactions has no profile. Only its prepared statements are planned.
- The standby's shared buffers hold only what replay and this warming read. Other pages are copied from the page cache at
  their first use. Filling them needs a lock on each relation, because replay may truncate it.
- A swap's replacement follows the published hot sets, which change once a twentieth of their pages is new. A smaller change is still a miss.
