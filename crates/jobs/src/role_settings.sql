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
), settings AS (
  SELECT DISTINCT ON (name) name,
    CASE name WHEN 'search_path' THEN concat_ws(', ', 'pg_catalog', nullif(btrim(value), ''), 'pg_temp') ELSE value END AS value
  FROM candidates WHERE value IS NOT NULL ORDER BY name, priority DESC
), identifiers AS (
  SELECT name, array_agg(coalesce(replace(match[1], '""', '"'), lower(match[2])) ORDER BY position) AS parts
  FROM settings, regexp_matches(value, '"((?:[^"]|"")+)"|([^\s,."]+)', 'g') WITH ORDINALITY matches (match, position)
  WHERE name IN ('search_path', 'default_text_search_config') GROUP BY name
)
SELECT * FROM settings WHERE name <> 'default_text_search_config'
UNION ALL (
  -- This name is resolved when it is set, which can be under another path. Like a login, the session ignores an unknown one.
  SELECT config.name, format('%I.%I', nspname, cfgname)
  FROM identifiers config, identifiers path, cardinality(config.parts) part_count,
    unnest(CASE part_count WHEN 1 THEN array_replace(path.parts, '$user', pg_get_userbyid($1)::text)
      ELSE ARRAY[config.parts[part_count - 1]] END) WITH ORDINALITY schemas (name, position),
    pg_namespace n JOIN pg_ts_config ON cfgnamespace = n.oid
  WHERE config.name = 'default_text_search_config' AND path.name = 'search_path'
    AND nspname = schemas.name AND cfgname = config.parts[part_count] AND has_schema_privilege($1, n.oid, 'USAGE')
  ORDER BY position LIMIT 1)
