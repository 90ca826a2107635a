# Connection set-up through the gateway

## Problem

One client that connects, runs `SELECT 1` and disconnects took 1.35 and 1.42 times as long through the gateway as on stock
PostgreSQL, and 1.53 and 1.80 times with TLS on every link (`benchmarks/logins.sh`, medians of 100, busy machine).

The steps ran in sequence: the call that fetches the role's verifier, the client's SCRAM exchange with its 4,096 rounds of
key derivation, and only then the server's fork, TLS handshake and SCRAM exchange. Up to its proof, that last part needs no secret.

## Options

|Option|Verdict|
|---|---|
|Start the backend while the client authenticates|Chosen|
|Cache verifiers|Rejected: a new password would be refused, or an old one accepted by the gateway, until the cache expired|
|A pool of started backends|Rejected: a backend needs its startup packet before it does any useful work, and idle ones use connection slots|
|Pass the client's SCRAM exchange to the server|Rejected: the gateway would not learn the key with which it logs in after a move|

An early backend belongs to a client that has shown no password yet, and it takes one of the server's connection slots. So a
gateway has at most 8. One that is not claimed closes within 500 ms and keeps its permit for that long, which limits such clients to 16
forks a second. They can take all permits, and other logins then run in sequence as before.

## Result

|Machine|Links|Before, gateway over stock|After|
|---|---|---|---|
|Busy|Plaintext|1.35, 1.42|1.01, 1.00|
|Busy|TLS|1.53, 1.80|1.08|
|Quiet|Plaintext||1.07, 1.11, 1.15|
|Quiet|TLS||1.14, 1.14, 1.20|

Each ratio is from adjacent runs, but the two builds were not alternated. The TLS figures after the change also include
servers' and hosts' change from P-384 to P-256 keys, so only the plaintext row shows this change by itself.

## Login storms

5,000 logins at once made an agent close control connections at its limit of 4,096, and logins still timed out after the
storm had ended. With 100 databases on four cores, both symptoms reproduced: 2,933 closed connections, and 70 databases
without a commit 8 s after the first storm's clients had left. The causes, from the logs and the code:

- Each login fetched its verifier over an HTTP connection of its own, without a limit, and all shared one SQL session.
- The call timed out after 5 s and was repeated, while the agent still ran the first. The gateway did not read the client's
  socket meanwhile, so it kept repeating for up to 60 s after the client had left.
- Connections of calls that succeeded stayed in the gateway's pool for 30 s. A full agent closes every new connection, those of
  other logins and of the controllers' probes too.
- The controller then replaced the agent's servers, and later logins waited for starts that were moved again.

|Option|Verdict|
|---|---|
|Cache verifiers in the gateway|Not built. A changed password would still work, and the forks would remain|
|One permit for a whole login|Not built. Clients that never answer the challenge would hold them all|
|A limit for each route only|Not enough. 300 routes multiply it on one host|
|One queue for the verifier calls and the backends|Built first. No login ended until all 5,000 had their verifiers, and 4,708 timed out after 60 s|
|**A permit of the route, then of the host, for each kind of step**|Chosen. Two first-in, first-out queues make routes take turns|

A pool now keeps 32 idle connections for each node. In `login_storm_replaces_no_server`, the agent's most control connections
went from 71 to 11. [failure-detection.md](failure-detection.md#slow-is-not-dead) has the results of the large storms.

## Left

The verifier's call still precedes the client's key derivation. The agent closes its own session after 2 s, so the first login
after a pause also waits for that session's backend. The benchmark's logins follow each other, and rarely meet this.
