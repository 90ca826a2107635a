# A certificate with an RSA-PSS signature had no channel binding

**Found by** a model-run test of the clients and connectors.

**Symptom.** `channel_binding=require` failed at the gateway, and worked with stock PostgreSQL.

**Cause.** The algorithm's hash function is in its parameters, which the gateway did not read.

**Fix.** It reads them. It also knows the signatures with SHA-224, SHA-1 and MD5.

**Cost.** None.

**Test.** `channel_binding_works_with_rsa_pss_certificate`.
