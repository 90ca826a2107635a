# TLS between gateways and computes

## Problem

Queries and results must not cross a network in plaintext. A compute runs users' code, and its superuser can read any file
that PostgreSQL can, so any key that it holds is the user's too.

## Options

|Option|Verdict|
|---|---|
|The node's certificate|Rejected: one database's superuser could then impersonate the compute agent.|
|A certificate for each server, signed by a cluster authority|The authority's key would have to be on every compute host, or a start would wait for a controller.|
|A TLS proxy in the agent|One more hop for every message.|
|A self-signed certificate for each start, and SCRAM channel binding|Chosen. The login fails unless the holder of the certificate's key also holds the role's verifier.|

An active attacker learns the startup packet and one SCRAM proof, which allows offline guessing of a weak password.
Publishing the certificate's hash in the server's status record would close that.

## Details

- On loopback servers offer no TLS unless the agent has `loopback_tls`. `allow_plaintext` turns it off everywhere.
- To collect a listener's last notifications, the gateway half-closes the old backend and reads to the end. With TLS a
  normal shutdown sends an alert, and a server without a lease waits 10 s on any byte. The gateway therefore shuts down the
  socket beneath TLS.

## Cost

`benchmarks/gateway-tls.sh` compares a gateway with PgBouncer, each with TLS on both hops. On 4 cores of an overloaded machine, the gateway
used 72, 66 and 74 µs of CPU for a read, against 50, 52 and 53. Beside 1,000 TPS it used 101, 87 and 87 µs for a request, against 141, 133 and 116.
Both include the logins.

We expected the TLS library to be the gap. But 78% of the forwarding thread's samples were in the kernel, and nearly half of those in wake-ups.
No function in user space had 1%. The thread had about a sixth of the path's CPU, so removing all of its user-space work would gain about 4%.
That cannot give 1.2 times PgBouncer, which makes [the same system calls](gateway-forwarding.md#the-floor), so nothing was changed.

Only removing the hop can: a [socket loan](socket-loans.md) with the TLS keys in the kernel. The test kernel lacks `CONFIG_TLS`, so that was not built.

On 16 cores of a busy machine, 8 readers had 16,982, 9,198 and 16,988 reads a second through the gateway, and 10,897, 12,732 and 17,336
through PgBouncer. The gateway used 88, 139 and 82 µs for a read, against 83, 75 and 60. That noise exceeds any gain that is left in user space.
