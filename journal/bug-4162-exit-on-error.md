# 4162: With `exit_on_error`, a swap ended each connection that had used a sequence

**Found by** a model-run audit of earlier fixes. The client got 57P01 with "could not open relation with OID 0".

**Cause.** The restoration of sequences and the warming of a spare backend raise errors in order to catch them, and the setting made those fatal.

**Fix.** Both turn the setting off for that call.

**Cost.** None.

**Test.** `swap_keeps_connection_with_exit_on_error`.
