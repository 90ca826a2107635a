# 3162: A controller that was cut off from an agent reverted a move of `writes`

**Found by** reading, after bug 2101.

**Cause.** Any error of the second pass became the move's recorded outcome, also one of the controller's own links. The leader joins a move
after 5 s, so this needs a second pass that takes the leader several seconds. A first case without one passed on the old build.

**Fix.** Before it records an error, a controller checks its links to both branches' agents and to the first shard. If the leader has a link that it
lacks, it records nothing, and the command continues with the next controller.

**Cost.** Such a follower answers about 5 s later. The leader does not wait for it.

**Test.** `isolated_follower_does_not_revert_writes_move`. It depends on which controller finishes first, so it can pass without the fix.
