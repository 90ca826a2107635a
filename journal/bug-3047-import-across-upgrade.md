# 3047: An import that followed its source through the upgrade got no repairs

**Found by** a model-run test of upgrades. After the cutover, a sequence that the source had rewritten issued IDs again.

**Cause.** The earlier release recorded no repairs, and an absent list counted as empty.

**Fix.** An import's record says that its list is complete. The cutover of any other is refused without `--force`, and names the cure. Applying
every repair to every database was rejected: the earlier release also missed changes of a template during the copy, which nothing repairs.

**Cost.** Such an import must be repeated.

**Test.** `cutover_of_an_earlier_releases_import_needs_force`.
