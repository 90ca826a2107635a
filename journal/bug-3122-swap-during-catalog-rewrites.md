# 3122: A swap timed out during repeated `VACUUM FULL pg_class`

**Found by** the case of bug 3031, once the replacement no longer died. In 5 of 5 runs, one of the first nine swaps timed out after 30 s
in `GetStandbyStatus`. The old server stayed. With plain `VACUUM`, 12 swaps passed.

**Cause.** A standby starts with the exclusive locks that are held at the log's head. The agent logged in before it started the feed, so
a login that needed a locked catalog waited for WAL that waited for the login. The slot does not matter. Standing standbys share the code.

**Fix.** If the start has a lock on a catalog, the feed starts first. Replay can then end the login, which is repeated for up to 30 s.

**Failed attempt.** Five logins without a delay: in 2 of 4 runs replay was behind, and ended all five.

**Cost.** None without such a lock. With one, the check of a client's login still runs before the feed if the database has settings of its
own, which delays the start by 5 s and a search with a trial server.

**Tests.** `swap_starts_under_catalog_lock` holds the lock during the start, and failed on 731508f with "the agent's login took over 60s".
`swap_succeeds_during_catalog_rewrites_with_logical_slot` repeats the race.
