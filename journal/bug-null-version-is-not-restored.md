# An object from before versioning was not restored

**Found by** a model-run test of faults from public reports.

**Symptom.** `verify --repair` reported a deleted layer as lost, although MinIO listed it with the version `null`.

**Cause.** A reply without `x-amz-version-id` counted as no version, and MinIO omits that header for `null`.

**Fix.** The store marks the reply with the version that it has listed and requested.

**Cost.** None.

**Tests.** `object_from_before_versioning_is_restored_from_its_version`.
