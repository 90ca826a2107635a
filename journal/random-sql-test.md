# Comparing random SQL with stock PostgreSQL

**Problem.** Fixed tests cover the combinations that someone thought of. Wrong pages come from the others, such as an
eviction inside a savepoint, followed by a branch and a crash.

A model of the tables would have to reimplement SQL, and a stock server for each branch would need a copy of a data
directory at each restore point. Instead one stock server mirrors each branch as a database, and `CREATE DATABASE ...
TEMPLATE` saves a restore point. Both sides get the same statements, valid or not, and must give the same rows, row counts
or SQLSTATE. After each fault or change of branch, the tables' checksums, `amcheck` and `pg_visibility` are compared too.

Sequences are left out, because a crash may leave gaps in them. Autovacuum is off, because its locks could fail a
statement on one side only. There is one session at a time, so the test says nothing about concurrency.

|Seeds|Steps each|Statements|Faults|Branches|Differences|
|---|---|---|---|---|---|
|101–103|1,500|24,529|318|196|0|
|201, 202|3,000|30,224|431|253|0|
|301|1,500|7,676|89|75|0|

A fault is a swap, a killed server, a killed or erased storage node, a garbage collection, or a kill of every node. To
repeat a run:

```sh
BRANCHLINE_RANDOM_SEED=201 BRANCHLINE_RANDOM_STEPS=3000 cargo test -p branchline --test cluster random_sql
```
