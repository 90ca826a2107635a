# After an import, a sequence that a prepared transaction had rewritten issued committed IDs again

**Found by** an independent model-run test of the fixes for archives and imports. It is a gap in the fix for bug 2142.

**Cause.** The repair sees only the committed catalog, which names the old file.

**Fix.** The cutover is refused while the source has a prepared transaction with DDL in a database whose sequences need repair.
If it cannot ask the source, or with `--force`, the repair fails at such a sequence.

**Cost.** In that last case the import must be repeated.

**Tests.** The case `import_continues_sequence_that_prepared_transaction_rewrote`.
