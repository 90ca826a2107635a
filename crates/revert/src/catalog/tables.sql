-- Describes each table whose OID is in $1, as the JSON of a `Table`. $2 has the hypertables, and $3 their compressed chunks.
WITH RECURSIVE type_parts (type, part, is_base) AS (
  -- The types of which each column's type consists. `is_base` marks the type itself and those below its domains.
  SELECT atttypid, atttypid, true FROM pg_attribute WHERE attrelid = ANY ($1) AND attnum > 0
  UNION
  SELECT type, inner_type, is_base AND typtype = 'd' AND inner_type = typbasetype FROM type_parts JOIN pg_type t ON t.oid = part, LATERAL (
    VALUES (typelem), (typbasetype) UNION ALL
    SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 UNION ALL
    SELECT rngsubtype FROM pg_range WHERE part IN (rngtypid, rngmultitypid)) parts (inner_type)
), type_facts AS MATERIALIZED (
  SELECT type, min(part) FILTER (WHERE is_base AND typtype <> 'd') AS base_type,
    bool_or(part = ANY ('{xml,tsquery}'::regtype[]::oid[])
      OR part >= 16384 AND typtype = 'b' AND typinput <> 'array_in'::regproc) AS has_inexact_texts,
    bool_and(typsend <> 0 AND part <> 'xml'::regtype) AS has_binary_format
  FROM type_parts JOIN pg_type t ON t.oid = part GROUP BY type
), unlogged_partitions AS MATERIALIZED (
  -- Those without heap records in the WAL. `pg_partition_tree` would lock all partitions.
  SELECT oid, relpersistence, relid::oid AS ancestor FROM pg_class, pg_partition_ancestors(oid)
  WHERE relispartition AND relkind IN ('r', 'f')
    AND (relpersistence = 'u' OR relam NOT IN (SELECT oid FROM pg_am WHERE amhandler = 'heap_tableam_handler'::regproc))
)
SELECT json_build_object(
  'oid', c.oid::int8, 'name', format('%I.%I', nspname, c.relname), 'listed_name', nspname || '.' || c.relname,
  'root', root::int8, 'kind', c.relkind, 'owner', c.relowner::int8,
  'tablespace', coalesce(nullif(c.reltablespace, 0), dattablespace)::int8,
  'file', pg_relation_filenode(c.oid)::int8, 'toast_file', pg_relation_filenode(c.reltoastrelid)::int8,
  'columns', ARRAY(
    SELECT json_build_object(
      'number', a.attnum, 'name', a.attname, 'quoted_name', quote_ident(a.attname),
      'type_id', ARRAY[a.atttypid::int8, a.atttypmod], 'type_name', format_type(a.atttypid, a.atttypmod),
      'is_generated', a.attgenerated <> '', 'is_identity', a.attidentity = 'a',
      'base_type_name', format_type(base_type, -1), 'has_inexact_texts', has_inexact_texts, 'has_binary_format', has_binary_format,
      'has_fixed_text', base_type = ANY ('{bool,int2,int4,int8,numeric,text,varchar,bpchar,uuid,json,jsonb}'::regtype[]::oid[]),
      'is_exact_number', base_type = ANY ('{int2,int4,int8,numeric}'::regtype[]::oid[]),
      'is_key', EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p' AND a.attnum = ANY (conkey)))
    FROM pg_attribute a JOIN pg_attribute r ON r.attrelid = root AND r.attname = a.attname JOIN type_facts ON type = a.atttypid
    WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped AND a.attgenerated <> 'v' ORDER BY r.attnum),
  'type_definitions', ARRAY(
    SELECT format('%s %s', oid, enumlabel) FROM pg_enum WHERE enumtypid = ANY (types) UNION ALL
    SELECT format('%s %s', t.oid, array_agg((attnum, atttypid, atttypmod) ORDER BY attnum))
    FROM pg_type t JOIN pg_attribute ON attrelid = typrelid WHERE t.oid = ANY (types) GROUP BY t.oid ORDER BY 1),
  'has_object_names', types && '{regconfig,regdictionary}'::regtype[]::oid[],
  'has_insert_trigger', EXISTS (
    -- The low bits of tgtype are ROW, BEFORE and INSERT.
    SELECT FROM pg_trigger WHERE tgtype & 7 = 7 AND c.relkind = 'p' AND pg_partition_root(tgrelid) = root),
  'has_unlogged_partition', c.relkind = 'p' AND root IN (SELECT ancestor FROM unlogged_partitions),
  'is_extension_member', EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = ANY (lineage) AND deptype = 'e'),
  'is_hypertable', c.oid = ANY ($2),
  'is_compressed', c.oid = ANY ($3) OR EXISTS (
    SELECT FROM pg_type WHERE oid = ANY (types) AND typname = 'compressed_data' AND typnamespace = to_regnamespace('_timescaledb_internal')),
  'obstacles', ARRAY(
    SELECT format('its trigger %I would fire; run ALTER TABLE %s ENABLE TRIGGER %1$I for the reversal', tgname, c.oid::regclass)
    FROM pg_trigger WHERE tgrelid = c.oid AND tgenabled IN ('A', 'R') UNION ALL
    SELECT format('its rule %I would fire; run ALTER TABLE %s ENABLE RULE %1$I for the reversal', rulename, c.oid::regclass)
    FROM pg_rewrite WHERE ev_class = c.oid AND ev_enabled IN ('A', 'R') UNION ALL
    SELECT format('its constraint %I cannot be checked without triggers; drop it for the reversal', conname)
    FROM pg_constraint LEFT JOIN pg_index ON indexrelid = conindid
    WHERE conrelid = c.oid AND condeferrable AND contype <> 'f' AND (indisexclusion OR indnullsnotdistinct)
      OR contype = 'f' AND conperiod AND ARRAY[conrelid, confrelid] && lineage UNION ALL
    SELECT format('the text of its type %s can name another object now; copy the rows from a restored branch', typname)
    FROM pg_type WHERE oid = ANY (types) AND oid < 16384 AND typname ~ '^reg(?!config|dictionary)' ORDER BY 1),
  'key_checks', ARRAY(
    WITH keys AS (
      -- For each key column: its number in this table's ancestor, and how to find a value of it in each table.
      SELECT k.oid, conname, confmatchtype = 'f' AS is_full, side.*, confrelid AS parent, conrelid AS child, u.position, parent_column, child_column
      FROM pg_constraint k,
        unnest(confkey, conkey, conpfeqop, conppeqop, conffeqop) WITH ORDINALITY u (parent_column, child_column, mixed, parents, children, position),
        LATERAL (VALUES ('child', conrelid, child_column, mixed, children), ('parent', confrelid, parent_column, parents, mixed))
          side (role, own_table, own_column, parent_operator, child_operator)
      WHERE contype = 'f' AND conparentid = 0 AND conenforced AND own_table = ANY (lineage)
      UNION ALL
      SELECT k.oid, conname, false, CASE WHEN condeferrable THEN 'deferrable_unique' ELSE 'primary' END, conrelid, number, amopopr, amopopr,
        conrelid, conrelid, u.position, number, number
      FROM pg_constraint k JOIN pg_index ON indexrelid = conindid, unnest(conkey, indclass::oid[]) WITH ORDINALITY u (number, class, position), pg_opclass o, pg_amop
      WHERE conrelid = c.oid AND (contype = 'p' OR contype = 'u' AND condeferrable) AND NOT conperiod AND o.oid = class
        AND (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3))
    SELECT json_build_object(
      'name', conname, 'role', role, 'is_match_full', is_full, 'columns', array_agg(own.attname ORDER BY position),
      'unlogged_children', CASE WHEN cc.relpersistence = 'u' THEN ARRAY[child::int8] ELSE ARRAY(
        SELECT oid::int8 FROM unlogged_partitions WHERE cc.relkind = 'p' AND ancestor = child AND relpersistence = 'u' ORDER BY 1) END,
      'parent', json_build_object(
        'table', CASE WHEN pc.relkind = 'r' AND parent <> ALL ($2) THEN 'ONLY ' ELSE '' END || parent::regclass::text, 'owner', pc.relowner::int8,
        'oid', parent::int8, 'column_numbers', array_agg(parent_column ORDER BY position),
        'condition', string_agg(format('t.%I::%s OPERATOR(%s.%s) %s::%s',
          pa.attname, format_type(po.oprleft, -1), po.oprnamespace::regnamespace, po.oprname, input, format_type(po.oprright, -1)), ' AND ' ORDER BY position)),
      'child', json_build_object(
        'table', CASE WHEN cc.relkind = 'r' AND child <> ALL ($2) THEN 'ONLY ' ELSE '' END || child::regclass::text, 'owner', cc.relowner::int8,
        'oid', child::int8, 'column_numbers', array_agg(child_column ORDER BY position),
        'condition', string_agg(format('%s::%s OPERATOR(%s.%s) t.%I::%s',
          input, format_type(co.oprleft, -1), co.oprnamespace::regnamespace, co.oprname, ca.attname, format_type(co.oprright, -1)), ' AND ' ORDER BY position)))
    FROM keys JOIN pg_attribute own ON (own.attrelid, own.attnum) = (own_table, own_column)
      JOIN pg_class pc ON pc.oid = parent JOIN pg_attribute pa ON (pa.attrelid, pa.attnum) = (parent, parent_column) JOIN pg_operator po ON po.oid = parent_operator
      JOIN pg_class cc ON cc.oid = child JOIN pg_attribute ca ON (ca.attrelid, ca.attnum) = (child, child_column) JOIN pg_operator co ON co.oid = child_operator,
      format('d.c%s::%s', position - 1, format_type(own.atttypid, own.atttypmod)) input
    GROUP BY keys.oid, conname, role, is_full, parent, child, pc.relkind, pc.relowner, cc.relkind, cc.relpersistence, cc.relowner ORDER BY keys.oid, role)
)::text
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace JOIN pg_database ON datname = current_database(),
  LATERAL (SELECT ARRAY(
    WITH RECURSIVE tree (member) AS (SELECT c.oid UNION SELECT inhparent FROM tree JOIN pg_inherits ON inhrelid = member)
    TABLE tree ORDER BY 1) AS ancestors OFFSET 0) inheritance,
  LATERAL (SELECT
    coalesce(pg_partition_root(c.oid)::oid, c.oid) AS root,
    -- The tables whose foreign keys cover this one. An ordinary inheritance child has only its own.
    ARRAY(SELECT member FROM unnest(ancestors) member WHERE member = c.oid OR c.relispartition OR member = ANY ($2)) AS lineage,
    ARRAY(SELECT part FROM type_parts WHERE type IN (SELECT atttypid FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0)) AS types
    OFFSET 0) facts
WHERE c.oid = ANY ($1)
