# `database show` hung behind a stalled object store

**Found by** a review of the earlier journal, and reproduced by a model-run test.

**Symptom.** The command gave no answer while the object store was paused. `database update` prints the same view.

**Cause.** The view lists the database's objects for their size, and that listing had no timeout.

**Fix.** After 10 s or an error, the view has the last stored measurement, or else a lower bound without a time.

**Cost.** During an outage the size can be shown as at least 0 bytes.

**Tests.** `database_show_returns_while_object_store_is_paused`.
