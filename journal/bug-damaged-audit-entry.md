# One damaged entry made `audit` fail

**Found by** a model-run reading of the code.

**Symptom.** With one object under `audit/v1/` that is not an entry, `audit` listed nothing for any period that includes it.

**Cause.** The first error of any object ended the listing.

**Fix.** An object that cannot be decoded, or that was deleted after the listing, is listed with its time and an `error`. Omitting it would hide the damage.
Other errors of the object store still fail the command, which can be repeated.

**Cost.** None.

**Test.** `audit_log_lists_an_unreadable_entry_beside_the_others`.
