\set w random(1, :warehouses)
\set d random(1, 10)
\set c random_exponential(1, 1000, 3)
BEGIN;
UPDATE customer SET balance = balance - 25 WHERE w = :w AND d = :d AND c = :c;
INSERT INTO payment VALUES (DEFAULT, :w, :d, :c, now(), 25) RETURNING id;
UPDATE district SET total = total + 25 WHERE w = :w AND d = :d;
UPDATE warehouse SET total = total + 25 WHERE w = :w;
COMMIT;
