# Draining a gateway

## Problem

`node drain GATEWAY` only removed the gateway from new URIs and returned at once. The restart that followed cut
transactions, and a client that had sent `COMMIT` could not know the outcome. The rolling upgrade test allowed that.

## Decisions

|Question|Chosen|Rejected|
|---|---|---|
|Where the state lives|The node record, which the gateway already watches. It survives a restart, and an interrupted command leaves no gateway half drained|A call that sets a flag in memory|
|How a login is refused|SQLSTATE 57P03, the only error after which libpq tries the next host (`fe-connect.c`)|Closing the port. A TCP health check would notice it, but libpq sends cancel requests to the connection's own address|
|When the command returns|When the gateway reports no client, counted until each has closed its socket or had 5 s to read its error|Counting sessions, which end before their error is written|
|The rate|One connection every 50 ms, all within 30 s|All at once: every client would log in together, and a pool would be empty meanwhile. Not measured|
|A long transaction|It finishes; the command fails after 60 s and can be repeated|Ending it, which the operator can do with `pg_terminate_backend`|

`undrain` also waits for the gateway. Otherwise the next drain of a rolling upgrade could begin while both refuse logins.

## The request that crosses the error

A client can send its next transaction while the 57P01 is on its way. The gateway never forwards it, but the order
workload recorded it as unknown, because its batch included `COMMIT`. Responses arrive in order, so an error before the first
`BindComplete` shows that nothing ran. The workload now records that as aborted, and its verification then requires the order
to be absent, which is stricter than unknown. Its own client also had to learn to try the next host after a refused login.

## Measurement

`benchmarks/gateway-drain.sh`, 12,000 TPS on 64 connections, on a busy machine with its data in memory:

|Run|Drain|Worst second before|Worst second from the drain on|Errors|
|---|---|---|---|---|
|1|3.22 s|99.3%|99.1%|0|
|2|3.27 s|99.0%|98.8%|0|
|3|3.24 s|99.4%|99.2%|0|
