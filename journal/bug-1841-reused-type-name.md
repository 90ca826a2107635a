# 1841: A prepared parameter took another type that had its type's former name

**Found by** a model-run test of the fix for bug 209, which caused it. After a domain was renamed, another got its name and
`writes` moved, an idle connection saved 1.2345 as 1.2300.

**Cause.** On another branch, a type was found by its last known name, although its OID still existed under a new one.

**Fix.** If that OID has the same kind, base type and modifier there, it may be the renamed type, and the statement's use fails.
bug-1883-type-after-two-moves.md has the rule that replaced this one.

**Cost.** One more look-up for each user-defined type of a prepared statement. The statement also fails if an unrelated type
with such a definition has that OID.

**Test.** `idle_connection_ignores_new_type_with_previous_name`.
