# After an import, a sequence that the source had rewritten or copied issued committed IDs again

**Found by** a model-run test of the operator's tools. While the import followed it, the source ran `ALTER SEQUENCE ... START WITH`,
`SET LOGGED` or `CREATE DATABASE ... TEMPLATE`, and committed IDs 6 to 15. After the cutover, `nextval` returned 6.

**Cause.** That of bug 404, whose fix is in the shim, which a stock source lacks. Its WAL has a tuple whose `log_cnt` no record covers.

**Fix.** The follower records each database that gets such a tuple, in etcd before it appends that WAL. Before the
cutover publishes the database, it advances the sequences there by their `log_cnt`.

**Rejected.** Failing the import: a source that creates tenants from a template could never be imported. Checking every database
would lengthen each cutover.

**Cost.** The cutover reads each sequence of those databases, and they can skip up to 32 values. The import pauses at such a record
while etcd is down. An import that an earlier release began has no such record. Not measured.

**Tests.** The case `import_continues_sequence_that_source_rewrote`.
