# 2311: After a second restore, a new role got the privileges of a dropped role with its name

**Found by** a model-run test of the role origins of bug 307. The first restore went to a point before the old role existed, and the
second to one that had it.

**Cause.** Only the source's own markers proved a drop, and the intermediate branch had never had the old role.

**Fix.** A copy passes on the origins of dropped roles, as markers under unused OIDs. Two roles with one name also never correspond if
the same branch has created both, which covers a branch that has no markers.

**Cost.** One row for each such dropped role, and reads of older fork points for their origins. Not timed.

**Tests.** `reused_role_name_gets_no_privileges_after_second_restore` and `reused_role_name_gets_no_privileges_after_return_to_main`.
