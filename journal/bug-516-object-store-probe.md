# 516: A page server that could not use the object store looked healthy

**Found by** a model-run test of the infrastructure, with an absent bucket, a read-only key and a full store.

**Cause.** The probe read an absent key, and any 404 was a success.

**Fix.** Every 5 s, and until it succeeds, the probe writes an empty object. The comparison between page servers and `gc`
use writes too. That object does not count as proof that a store still has its volume.

With several endpoints, the first version of this fix reached only the one that holds this object. The probe now goes to each.

**Cost.** One upload in 5 s from each node to each endpoint, and one a second during `gc`.

**Tests.** `page_server_with_absent_bucket_gives_up_its_shards`, `page_server_that_cannot_upload_gives_up_its_shards` and
`gc_fails_while_object_store_refuses_uploads`, and the unit test `probe_fails_if_any_endpoint_refuses_it`.
