# The reversal of an unpublished truncation duplicated a subscriber's rows

**Found by** a model-run test of repairs on application schemas.

**Symptom.** Under `publish_via_partition_root`, PostgreSQL does not send a partition's `TRUNCATE`. The reversal's rows were then duplicates, or stopped the subscription.

**Cause.** The reversal is ordinary inserts, as a repair by hand would be, and nothing said that a subscriber still has them.

**Fix.** The dry run and the reversal name each such publication. The duplicates are not prevented: hiding the rows from decoding would withhold them from
the publications that did send the truncation, and a refusal would block production's repair. It costs one catalog query.

**Test.** `reversal_names_each_publication_that_did_not_send_truncation`.
