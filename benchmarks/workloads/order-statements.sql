\set w random(1, :warehouses)
\set d random(1, 10)
\set c random_exponential(1, 1000, 3)
\set i random_exponential(1, 35000, 5)
\set line_count random(5, 15)
BEGIN;
SELECT name, tax FROM customer JOIN warehouse USING (w) WHERE w = :w AND d = :d AND c = :c;
UPDATE district SET next_order = next_order + 1 WHERE w = :w AND d = :d RETURNING next_order - 1 AS o \gset
INSERT INTO purchase VALUES (:w, :d, :o, :c, now());
INSERT INTO open_purchase VALUES (:w, :d, :o);
UPDATE inventory SET quantity = (quantity + 86) % 91 + 10, order_count = order_count + 1
    WHERE w = :w AND i = ANY (ARRAY(SELECT :i + 997 * n FROM generate_series(1, :line_count) n));
INSERT INTO purchase_line SELECT :w, :d, :o, n, :i + 997 * n, (SELECT 5 * price FROM item WHERE i = :i + 997 * n)
    FROM generate_series(1, :line_count) n;
COMMIT;
