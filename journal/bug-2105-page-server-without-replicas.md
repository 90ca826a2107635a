# 2105: A page server that reached none of an epoch's log servers kept its shards

**Found by** a model-run test of the fix in bug-1002-page-server-without-log.md. With five log servers, a page server lost its
links to the three of production's epoch. It showed no fault, and writers with cache misses hung.

**Cause.** The probe succeeded if any two log servers answered.

**Fix.** It also needs an answer from one replica of each unarchived epoch, unless the controllers reach none of them either. It
covers all logs, not only those of the node's shards: otherwise the fault would end when the shards leave, and they would return.

**Cost.** A page server probes every log server, not five, and lists the cached logs twice a second.

**Test.** `page_server_without_replicas_of_epoch_gives_up_its_shards`.
