# 808: An audit entry could lack its parameters

**Found by** a model-run test of access. A JSON array as the body moved `writes` with `--force`.

**Cause.** The handlers accept an array as the fields in order, and the audit log reads fields by name.

**Fix.** Such a body is refused. Short access rules and the standby count are recorded too. **Cost.** None.

**Test.** `audit_entry_has_fields_of_positional_request_body`.
