BEGIN;
INSERT INTO entries VALUES (:client_id);
UPDATE counter SET value = value + 1;
COMMIT;
