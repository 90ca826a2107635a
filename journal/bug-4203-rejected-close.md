# 4203: A rejected `Close` beside a cursor on a replaced server ended the connection

**Found by** a model-run test of the fix for bug 4121, which caused it. The name was invalid UTF-8.

**Cause.** The gateway assumed that a batch's leading `Close` cannot fail, and repeated it on the new server, where it failed again.

**Fix.** It assumes that only for ASCII names, which every encoding accepts.

**Cost.** In a batch that fails, the `Close` of another name is missed, as before that fix.

**Test.** `rejected_close_beside_remote_cursor_keeps_connection`.
