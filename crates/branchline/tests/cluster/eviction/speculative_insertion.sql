-- The first index's expression runs between the speculative insertion and its check. It commits a conflicting row
-- from another session, and evicts the page with the insertion's token.
CREATE TABLE upserts (id int, origin text);
CREATE FUNCTION race_insertion(origin text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    IF origin = 'speculative' THEN
        PERFORM dblink_exec('rival', 'INSERT INTO upserts VALUES (1, ''rival'')');
        PERFORM evict_all_pages();
    END IF;
    RETURN origin;
END $$;
ALTER FUNCTION race_insertion IMMUTABLE SET search_path = public;
CREATE INDEX ON upserts (race_insertion(origin));
CREATE UNIQUE INDEX ON upserts (id);
SELECT open_session('rival');
INSERT INTO upserts VALUES (1, 'speculative') ON CONFLICT (id) DO UPDATE SET origin = upserts.origin || ', updated';
SELECT * FROM upserts;
