# An undecodable endpoint record stopped its standby and replicas

**Found by** a model-run test of the operator's procedures.

**Symptom.** After a restart of the controller with undecodable `endpoints` records, one of a database's three servers remained.

**Cause.** Such a record is absent from the cache, and the reconcilers took that for a deletion.

**Fix.** While an `endpoints` or `replica-sets` record of a database is undecodable, none of its servers is stopped for being idle or having no endpoint.

**Test.** `undecodable_endpoint_keeps_its_servers`.
