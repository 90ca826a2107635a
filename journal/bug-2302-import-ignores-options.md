# An import ignored the `options` of its source's URI

**Found by** a model-run test of the clients. With the URI that `branchline uri` prints, the import failed and advised adding the options
that the URI had. A proxy that routes by options and has a default would have given another server's data.

**Cause.** The connection sent only its own options. **Fix.** They follow the URI's. **Cost.** None.

**Tests.** The case `import_reads_branch_that_options_of_uri_name`.
