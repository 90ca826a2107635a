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

## Left

The verifier's call still precedes the client's key derivation. The agent closes its own session after 2 s, so the first login
after a pause also waits for that session's backend. The benchmark's logins follow each other, and rarely meet this.
