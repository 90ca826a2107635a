# 2407: After one timeout, a database's uploads waited behind another's hung uploads

**Found by** a model-run test of the fix for bug 2223. The uploads of one database hung, and one upload of another timed out. That
database's load of 300 MB did not finish in 120 s.

**Cause.** The timeout ended its exemption from the upload window, and only a prompt upload restores that. This upload waited in the
queue behind every hung one, each of which held the window for its whole timeout.

**Fix.** A timeout moves the waiting uploads of its database to the end of the queue. An upload thus waits for at most one round of
timeouts of each other database.

Exempting a database while it has fewer timeouts than the running ones was rejected: on a slow link two databases would overtake each
other for ever, and no upload would have the link to itself.

**Cost.** None measured.

**Tests.** `stalled_uploads_of_one_database_spare_one_that_had_a_timeout` and
`database_with_a_timeout_waits_for_one_hung_upload_of_another`.
