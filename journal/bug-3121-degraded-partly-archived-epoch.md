# 3121: `degraded_epochs` was 0 although the backup lacked part of an epoch's archive

**Found by** a model's review of the fix for bug 2207. It was not reproduced as a loss on a running cluster.

**Cause.** The metric waited for a metadata backup only when a degraded epoch became wholly archived. A server's copy of an epoch begins
at the archive's end, so a partly archived epoch also became complete with the help of an archive record that the backup could lack.

**Fix.** The wait also follows when a partly archived epoch stops being degraded.

**Cost.** While backups fail, the metric stays at 1 after a log server has returned.

**Test.** `partly_archived_epoch_stays_degraded_until_a_backup`.
