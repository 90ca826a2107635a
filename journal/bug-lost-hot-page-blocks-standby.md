# A lost hot page kept a standby from starting

**Found by** a model-run test of page storage.

**Symptom.** The standby never got a process, and no agent logged why.

**Cause.** Seeding discarded the read's error, and repeated the same batch every 2 s.

**Fix.** A batch that fails with a corruption is logged and skipped. The next hot set requests it again.

**Cost.** The intact pages of that batch have no local versions meanwhile.

**Tests.** `standby_starts_while_a_hot_page_is_lost`.
