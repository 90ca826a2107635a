# A refused move of writes ended connections, and a swap did not list a listener that it ended

**Found by** a model-run test of the clients.

**Symptom.** Connections with `LISTEN`, a temporary table or an advisory lock ended although their server never changed. A
listener that was behind in reading ended without being listed.

**Cause.** The endpoint's return raises its route version, which a backend could not change. The swap's list preceded the
move of the listeners.

**Fix.** A backend adopts a later version that points to its own server. For a local gateway it first waits until its
agent knows that version, because any role could otherwise lift a branch's fence. If a request was refused meanwhile, the
adoption also undoes what it did to prepared statements.

`AttachListeners` returns the listeners that did not move, and the swap lists them.

**Cost.** A stalled gateway extends a pause with listeners by 2.5 s instead of 2 s.

**Tests.** `refused_endpoint_move_keeps_connections`, `refused_endpoint_move_keeps_busy_connection`,
`refused_endpoint_move_keeps_connection_of_local_gateway` and `swap_lists_listener_that_it_ends`.
