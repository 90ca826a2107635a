# 2222: A host that booted again ended its replacement

**Found by** a model-run test of the fix in bug-506-replaced-process.md, which made the effect worse. An agent's host lost power,
a new host took its name, and the old one booted. The new agent exited with its servers, and then refused to start.

**Cause.** Only a running process learned that it was replaced, and the last start always won.

**Fix.** A node whose data directory has had the name before first probes the address that has it now, if that is another one. If a
node of that name answers, the starting one counts as replaced. Only a new data directory takes the name from a running process.

Refusing whenever another directory has had the name since was rejected. A log server's intact disk must be able to return after
an empty one has stood in for it, and a restore of etcd can name an earlier directory. So an old host still takes the name if its
replacement does not answer at that moment.

**Cost.** A start takes up to 3 s longer if the name was last used at another address, which is silent.

**Test.** `rebooted_host_does_not_end_its_replacement`.
