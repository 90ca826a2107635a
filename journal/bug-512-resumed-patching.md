# 512: A resumed `swap --all --postgres` left a server unpatched, and exited with 0

**Found by** a model-run test of incidents. The run stopped midway, a remaining server crashed, and the resumed run skipped it.

**Cause.** Servers were selected by their start time alone, but a restart or a failover keeps the installation. A server that was
restarting during the listing, or that started before the default installation was set, was skipped too.

**Fix.** A branch shows its assigned installation, also while its server starts. With `--postgres`, every branch with another
installation is swapped, and the branches are listed again once the default is set. Without `--started-before`, no clock is compared.

**Cost.** One more listing of all branches in each run.

**Test.** `resumed_patching_replaces_restarted_server`.
