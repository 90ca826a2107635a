# The masking evaluated users' expressions under its own settings

**Found by** a model-run test of the templates.

**Symptom.** In a database whose time zone is not UTC, a materialized view got wrong rows and a valid check failed. A view over a
table with row security stayed empty.

**Cause.** Each session had UTC, because `hash` cast `timestamptz` to `timestamp`, and `row_security = off`.

**Fix.** The hash converts with `AT TIME ZONE 'UTC'`, so its values stay. Rules, checks, index builds and refreshes get their
owner's default settings (job-sessions.md), and a refresh has row security on.

**Cost.** A rule such as `created_at::date` now follows the database's time zone.

**Tests.** `materialized_view_is_refreshed_in_database_time_zone`, `constraint_is_evaluated_in_database_time_zone`,
`materialized_view_of_table_with_row_security_is_filled`, `hash_of_time_ignores_database_time_zone`.
