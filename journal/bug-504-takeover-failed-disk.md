# 504: A takeover kept copying to a failed disk

**Found by** a model-run test of the log. With one failed disk and a slower third server, no failover succeeded in 60 s.

**Cause.** The survey ends with the first two answers, and the copy had no other target.

**Fix.** After a failed copy, the takeover seals and surveys the remaining server, and plans again without the failed
target. Closing a time, fencing and the search for the head use the same code.

**Cost.** None without a failure. A hung disk delays a takeover by one call's timeout.

**Tests.** `takeover_avoids_log_server_with_failed_disk` depends on a race, and
`takeover_copies_to_the_third_server_after_a_failed_write` fixes the order.
