# The fault suite could kill an unrelated process

**Found by** a run of the whole suite, in which three cases failed within two minutes. A command got SIGKILL 1.3 s after its start, an etcd
refused connections, and a gateway closed a login. The machine used all of its 32,768 process IDs in about 30 s.

**Cause.** A cluster's cleanup lists its processes, sends them SIGCONT, stops the cluster, and then sends them SIGKILL. psutil checks for a
reused ID before each signal, unless it has already seen the process exit. So the ID of a backend that ended before the SIGCONT was killed
unchecked, seconds later. The senders of the three failures were not observed, so this is the likely cause, and not a proven one.

**Fix.** The harness signals only a process that psutil still identifies as running.

**Cost.** None.

**Test.** None in the suite. With `os.kill` replaced, psutil called it for a process that it had seen exit, and the harness now does not.
