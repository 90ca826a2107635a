# 610: Uploads had no checksum, and an error could count as an empty listing

**Found by** a model-run test of the object store. One changed bit in an upload of WAL lost commits. A listing with status 200
and an `Error` body made a controller found a new cluster.

**Cause.** Payloads were unsigned, so the objects' own checksums found the damage only after the other copies were gone. The
S3 library parses any XML document as an empty last page.

**Fix.** Every upload and part is signed with its SHA-256. A listing that does not end with `</ListBucketResult>` is a
retryable error, for every caller.

**Rejected.** A CRC64 header is cheaper, but an S3 service that does not know it can ignore it silently.

**Cost.** A SHA-256 of each uploaded byte. Not measured.

**Tests.** `upload_that_is_corrupted_in_transit_loses_no_commit` and `listing_with_error_in_200_response_is_not_empty`.
