# A hash mapped letters to ones without case in PostgreSQL

**Found by** a model-run test of the templates.

**Symptom.** `citext` values with fullwidth capitals were refused, and a join on `lower(name)` lost rows.

**Cause.** The alphabets come from the compiler's Unicode 17, which pairs 56 letters that PostgreSQL's Unicode 16 does not.

**Fix.** Those letters have two alphabets of their own. Moving them to the caseless alphabets would have changed the hash of every
Chinese or Japanese text. A test fails if the compiler's version changes.

**Cost.** Hashes change for values with a cased letter from U+2000 up.

**Tests.** `citext_with_fullwidth_letters_has_hash`.
