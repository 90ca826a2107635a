# 612: `deployment initialize` accepted another account's bucket

**Found by** a model-run test of the object store. The listing got 403 and the creation 409 `BucketAlreadyExists`, as Amazon
answers for a taken name. The command said that the bucket exists, and exited with 0.

**Cause.** Every 409 counted as "already ours". The request also lacked the `LocationConstraint` that Amazon requires outside
us-east-1.

**Fix.** The command lists the bucket again after the creation, which does not depend on a service's error codes. The request
names the region.

**Cost.** One listing.

**Tests.** `initialize_fails_for_bucket_of_other_account`, and `bucket_creation_names_every_region_but_the_default`. No request
was sent to Amazon.

## The other assumptions about S3

Compared with Amazon's API reference and user guide, and with the source of `object_store` 0.14.3.

|Amazon documents|Branchline|
|---|---|
|A listing with status 200 can hold invalid XML|[Checked](bug-610-upload-and-listing.md)|
|`CompleteMultipartUpload` can fail with status 200, and `DeleteObjects` reports errors by key|The library parses both bodies|
|An upload has at most 10,000 parts, of at least 5 MiB|Only unlogged files use parts: 10 MB each, for a file of at most 1 GB|
|An absent object gives 403 without `s3:ListBucket`|The manual requires that permission, and a 403 is never taken for an absence|
|Creating one's own bucket again in us-east-1 succeeds, and resets its ACLs|The creation follows only a failed listing|
|Directory buckets have their own endpoints and listing rules|Not supported. `audit` and the merge of several endpoints need sorted listings|
