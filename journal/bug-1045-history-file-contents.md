# A history file got other contents if `writes` moved while its archiving failed

**Found by** a model-run test of the operator's tools. Two branches' archivers were passed `00000002.history`, each with its own
history. A command that compares contents then refused one of them.

**Cause.** A pending history file was stored as its number alone, and each server derived the contents.

**Fix.** The contents are stored with the pending file. At most one such file is pending, because it blocks later ones.

**Cost.** One history in the archiving record while it is pending.

**Tests.** The case `history_file_keeps_contents_when_writes_moves`, and `pending_history_file_keeps_its_contents_on_another_branch`.
