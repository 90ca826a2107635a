-- A table of :page_count pages with 40 rows each, and functions that read it and check every answer.
CREATE FUNCTION build_payload(id bigint) RETURNS text IMMUTABLE
  RETURN md5(id::text) || ' ordered, paid and shipped to ' || md5((-id)::text) || lpad(id::text, 30, '.') || md5(id || 'x');
CREATE TABLE items (id bigint, version bigint, payload text) WITH (autovacuum_enabled = off);
INSERT INTO items SELECT id, 0, build_payload(id) FROM generate_series(0, 40 * :page_count - 1) AS id;
ALTER TABLE items ADD PRIMARY KEY (id);
VACUUM (FREEZE, ANALYZE) items;

CREATE FUNCTION get_page_count() RETURNS bigint IMMUTABLE RETURN :page_count;

CREATE FUNCTION read_random_pages() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  block bigint;
  address tid;
BEGIN
  FOR iteration IN 1..20 LOOP
    block = random(0, get_page_count() - 1);
    address = format('(%s,1)', block);
    ASSERT (SELECT id FROM items WHERE ctid = address) = 40 * block, format('block=%s has a wrong row', block);
  END LOOP;
  RETURN 20;
END $$;

-- The rank has a Zipf distribution with exponent 0.8, and the multiplication scatters the frequent keys.
CREATE FUNCTION read_skewed_keys() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  key bigint;
BEGIN
  FOR iteration IN 1..20 LOOP
    key = (40 * get_page_count() * random() ^ 5)::bigint * 1000003 % (40 * get_page_count());
    ASSERT (SELECT payload FROM items WHERE id = key) = build_payload(key), format('key=%s has a wrong payload', key);
  END LOOP;
  RETURN 20;
END $$;

CREATE FUNCTION scan_pages() RETURNS bigint LANGUAGE plpgsql SET max_parallel_workers_per_gather = 0 SET jit = off AS $$
BEGIN
  ASSERT (SELECT sum(id + version) FROM items) = 20 * get_page_count() * (40 * get_page_count() - 1), 'the sum is wrong';
  RETURN get_page_count();
END $$;

CREATE FUNCTION get_cpu_microseconds() RETURNS bigint
  RETURN split_part(pg_read_file('/proc/self/schedstat'), ' ', 1)::bigint / 1000;

-- Calls function_name, one of the above, from start_time on for the duration.
CREATE FUNCTION measure_reads(function_name text, start_time timestamptz, duration interval,
  OUT read_count bigint, OUT cpu_microseconds bigint, OUT elapsed_microseconds bigint) LANGUAGE plpgsql AS $$
DECLARE
  call_read_count bigint;
BEGIN
  PERFORM pg_sleep_until(start_time);
  start_time = clock_timestamp();
  read_count = 0;
  cpu_microseconds = get_cpu_microseconds();
  WHILE clock_timestamp() < start_time + duration LOOP
    EXECUTE format('SELECT %I()', function_name) INTO call_read_count;
    read_count = read_count + call_read_count;
  END LOOP;
  cpu_microseconds = get_cpu_microseconds() - cpu_microseconds;
  elapsed_microseconds = extract(epoch FROM clock_timestamp() - start_time) * 1e6;
END $$;
