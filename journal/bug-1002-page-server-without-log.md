# 1002: A page server without a link to the log servers kept its shards

**Found by** a model-run test of the core. Writers with cache misses hung, although the shard's secondary was current.

**Cause.** Page servers probed etcd, the object store and their disks, but not the log servers.

**Fix.** They report that fault after 2 s, and their shards move if another page server lacks it 3 s later.

**Cost.** Two small requests a second from each page server to each log server.

**Test.** `page_server_without_log_servers_gives_up_its_shards`.
