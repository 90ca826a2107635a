# 64-bit XIDs

Commit records hold 32 bits of an XID, and targets dropped the rest. `--before-xid 21474837235` restored before XID 755,
and a retention that spans a wraparound made every XID ambiguous.

|Source of the epoch|Verdict|
|---|---|
|The archive's index, which already widens XIDs|It counts from an arbitrary origin, and does not cover unarchived WAL|
|A new field in log cursors and in the history index|Changes stored formats, and existing history would still lack it|
|The counter at the branch's head|Wrong for a commit more than 2^31 XIDs old, which is two days at 12,000 TPS|
|The 64-bit counter that the first shard stores for every LSN|Chosen. No format changes|

A restore by XID now makes one call to a page server, whose state its start reads next anyway. `history` reads the counter
at its oldest and newest result, and at another one only if those two disagree about its epoch.

A 32-bit value with one match in a later epoch could be accepted. It is refused with the matching 64-bit values instead,
because it is also a valid 64-bit XID of epoch 0, and a target is never guessed.
