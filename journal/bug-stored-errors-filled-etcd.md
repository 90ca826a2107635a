# A token's invalid requests took 20 kB of etcd each

**Found by** a model-run test of the commands.

**Symptom.** Each invalid request with a 20 kB name and a new idempotency key kept 20.6 kB in etcd for 24 hours, whatever the token's limits.

**Cause.** A final error is stored for repeated attempts, with up to 16 KB of a message that quotes the request.

**Fix.** The stored message has at most 768 bytes, so an error takes about as much as a successful request. We rejected storing no `InvalidInput`: some depend on an agent's answer,
so a delayed attempt could still act. Nothing limits a token's rate of requests.

**Cost.** A repeated attempt gets a long message without its middle.

**Test.** `invalid_requests_of_limited_token_take_little_etcd_space`.
