# 3263: Keepalives did not end a lost gateway's transaction that had a reply in flight

**Found by** a model-run test of the fix for bug 2425. A swap with a timeout of 180 s was refused, and the backend kept its locks. With an idle
transaction, the swap succeeded after 75 s.

**Cause.** Linux sends no keepalives while data is unacknowledged. It retransmits for about 15 minutes instead, at intervals that grow to 120 s.

**Fix.** At each login of a gateway, the shim limits that interval to 6 s with `TCP_RTO_MAX_MS`. The swap then succeeded after 74 s.

|Rejected option|Reason|
|---|---|
|A default for `tcp_user_timeout`|It also ends a healthy client that does not read its result for that long|
|The agent polls `/proc/net/tcp`, and signals the backend|It works on every kernel, but a wrong match of a socket and a process would end a healthy transaction. It was not built|

**Limit.** The option needs Linux 6.15. On an older kernel the locks stay for 15 minutes, as on a stock server, unless
`net.ipv4.tcp_retries2` is lowered. So an agent that listens off loopback refuses to start there unless it is at most 7. A warning
would be read only after the incident.

**Cost.** One system call for each login. A network outage of over 72 s now ends a connection with a reply in flight, as it ended an idle one.

**Tests.** `transaction_of_lost_gateway_ends_with_reply_in_flight`. `client_that_delays_reading_keeps_its_connection` guards against the first
rejected option.
