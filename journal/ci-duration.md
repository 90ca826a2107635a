# The duration of CI

The aim is 20 minutes on an idle 32-core machine, builds included. It is missed.

## One pool

The Rust cluster tests, eight at a time, and the fault suite, 12 at a time, ran one after the other, and CI took 36 minutes. The
guess was that these tests mostly wait, so that one pool of 24 would need 11 minutes. `crates/branchline/tests/faults.rs` presents
each case to nextest, which starts the longest tests first.

|One run on 32 virtual cores|Result|
|---|---|
|The three concurrent builds, with the dependencies of two already built|6.7 minutes|
|1,628 tests in a pool of 24, with at most 10 Rust cluster tests|23 minutes, with a few other tests and one build beside them|
|Idle CPU in samples of that run|2-24%. System time was 36-47%|

So the pool is bound by CPU, and replacing sleeps would gain little: the fault suite's constant sleeps add up to 18 minutes of
one slot. In one profile MinIO and etcd took 17% of the CPU. One case timed out, because swaps pace themselves by free CPU, and now
runs alone. The pool was then cut to 20 for slack, and was not timed again. Not tried: a shared object store, a cached `initdb`, and
unoptimized test builds of the controller and the agent.

## CPU time of each test

`perf stat` around each test also counts its cluster's processes. On a busy machine, after idle nodes had stopped most of their polling:

|Sample|Elapsed|CPU|
|---|---|---|
|460 fault cases|170 minutes|121 minutes|
|105 Rust cluster tests, with the heaviest|27 minutes|39 minutes|

So a fault case needs 0.7 cores, and the pool grew to 28. The longest test, `page_servers_survive_deep_ancestry`, spent nearly half of its time
in deletions that waited for metadata backups. It now deletes in the background, and took 405 s instead of 1,178 s.
1,749 tests then took 18 minutes, and `.ci/run` took 25 with the dependencies already built, beside two other builds.

## Earlier changes

Every figure below is from one run
at a load average between 90 and 270, so CPU seconds say more than elapsed time.

|Test binary|Tests|Elapsed|CPU|Slowest test|
|---|---|---|---|---|
|`cluster`, five clusters at a time|255|845 s|Not measured|`guarantees_hold_while_nodes_fail`|
|`storage`|26|277 s|401 s|`branch_inside_subtransactions_and_multixacts_is_whole`|
|`seeds`|12|259 s|709 s|`creation_without_the_horizon_condition_is_caught`|
|`proxy`|47|124 s|128 s|`moved_connection_behaves_like_one_on_a_stock_server`|
|`cleanup_model`|6|79 s|41 s||
|`oracle`|11|42 s|124 s||
|`store`|31|31 s|39 s||

Compiling the workspace's own crates and their tests took 37 CPU minutes. The controller and then the cluster tests are the
longest chain.

|Change|Result|
|---|---|
|The release build, the test build, Clippy and the linters run concurrently|Chosen. Not timed|
|The driver tests are ignored tests instead of a feature|Chosen. The feature compiled the program and the cluster tests again, which took 78 and 132 s|
|The search for a seeded defect runs on a quarter of the cores instead of two|Chosen. 79 s instead of 147 s, but not measured side by side|
|Eight `storage` clusters at a time instead of 26|Chosen, for the reason below. No faster: 114 and 116 s|
|One process for each `storage` test|44 s, and 157 s of system time instead of 300. Not adopted, because `cargo test` cannot do it|

## Stalls in `storage`

Its 26 clusters shared one process of about 4 GB and 500 threads. In both such runs, two or three tests failed while opening
a log, because too few log servers were reachable. No test failed with six or eight at a time, or with 26 separate
processes. So the harness first ran only one cluster for each four cores.

The cause was `fork`. Changing to the PostgreSQL user rules out `posix_spawn`, so each `psql` copied the process's page
tables under its memory-map lock, and each page that the process then wrote faulted again. A preloaded library timed the
calls, and a thread that repeatedly created a thread and touched a new page. `setpriv` now changes the user, and the limit
is gone. All 26 tests at once, alternately, at load averages of 34 to 96:

||`fork`|`posix_spawn` and `setpriv`|
|---|---|---|
|Time in 306 calls; the longest|83 and 79 s; 1.0 and 1.2 s|No call|
|Longest stall of the thread; a log connection may take 1 s|3.6 and 4.3 s|0.15 and 0.27 s|
|The whole binary|106 and 115 s|11 and 16 s|

## What the full runs found

- `the_model_catches_a_removed_pin_check` hung once. It first looked like a livelock of reads. In fact the test had finished,
  and the runtime's last worker ran an abandoned seed, which retried failed requests without yielding. Its retries now yield.
- `long_transaction_is_named_and_does_not_stall_the_others` failed beside three history checks. An idle session had not
  seen the hold within 10 ms, and the gateway named it as an open transaction. The gateway was fixed; the test is unchanged.
- PostgreSQL's regression suite crashed the server in `sequence`: after `DISCARD SEQUENCES` on a direct connection, the shim
  read a freed hash table. No test of `cargo test` had covered it, so run the suites after each change of the shim's hooks.
- `purge_of_an_ancestor_is_caught` reported a wrong page. The guess was that a read through a purged ancestor returns wrong
  data. In fact the seeded defect had reached a stored record, and with it the oracle's expected pages.
