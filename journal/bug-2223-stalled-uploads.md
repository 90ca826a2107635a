# 2223: Uploads that hung for one database stopped the others

**Found by** a model-run test of the fix in bug-1301-uploads-on-slow-link.md, which caused it. The store never answered the uploads
of one database's layers. Another database on that page server did not finish a load of 300 MB in 90 s, against 14 s before.

**Cause.** The timeouts cut the node's window to one upload, and each hung upload then held it for its whole timeout.

**Fix.** A database that has had no timeout since its last prompt upload may always run one upload, whatever the window holds.
On a slow link every database soon has a timeout, so the window still applies to all.

**Cost.** Beside hung uploads, another database may get only one upload at a time.

**Tests.** `stalled_uploads_of_one_database_spare_the_others` and `database_without_timeouts_passes_the_hung_uploads_of_another`.
