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

- On loopback servers offer no TLS unless the agent has `loopback_tls`. `allow_plaintext` turns it off everywhere. The cost
  of TLS on this link has not been measured.
- To collect a listener's last notifications, the gateway half-closes the old backend and reads to the end. With TLS a
  normal shutdown sends an alert, and a server without a lease waits 10 s on any byte. The gateway therefore shuts down the
  socket beneath TLS.
