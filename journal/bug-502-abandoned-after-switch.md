# 502: An etcd outage after the switch killed the new server

**Found by** a model-run test of the controllers. The swap exited with 3, and unlogged tables were empty.

**Cause.** Any error of the controller's loop abandoned the swap, and that was faster than the new server's own record.

**Fix.** The loop repeats etcd requests until the swap's timeout. Neither it nor the expiry of replacements removes one whose
agent reports that it holds the handover. A swap whose server was replaced meanwhile exits with 1.

**Cost.** One probe before an abandonment. During an outage of etcd, `swap` waits instead of failing at once.

**Test.** `swap_survives_etcd_outage_after_switch`.
