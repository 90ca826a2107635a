-- The settings of a new session of the role with OID $1 that its expressions can read.
WITH stored (name, value, priority) AS (
  SELECT lower(split_part(setting, '=', 1)), substr(setting, strpos(setting, '=') + 1),
    ARRAY[2, (setrole <> 0)::int, (setdatabase <> 0)::int]
  FROM pg_db_role_setting, unnest(setconfig) setting
  WHERE setrole IN (0, $1) AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
), candidates AS (
  SELECT * FROM (
    TABLE stored UNION ALL
    SELECT lower(name), setting, ARRAY[1, seqno] FROM pg_file_settings WHERE error IS NULL UNION ALL
    SELECT lower(name), boot_val, ARRAY[0] FROM pg_settings) sources
  WHERE name IN ('array_nulls', 'bytea_output', 'datestyle', 'default_text_search_config', 'extra_float_digits', 'intervalstyle',
    'lc_monetary', 'lc_numeric', 'lc_time', 'search_path', 'timezone', 'timezone_abbreviations', 'xmlbinary', 'xmloption')
  UNION ALL
  -- An application's own settings. Those of a loaded library can change the job's plans, or need a superuser.
  SELECT * FROM stored WHERE name LIKE '%.%' AND name NOT LIKE 'branchline.%' AND name NOT IN (SELECT lower(name) FROM pg_settings)
)
SELECT DISTINCT ON (name) name,
  CASE name WHEN 'search_path' THEN concat_ws(', ', 'pg_catalog', nullif(btrim(value), ''), 'pg_temp') ELSE value END
FROM candidates WHERE value IS NOT NULL ORDER BY name, priority DESC
