-- A TPC-C-like schema with foreign keys and partitions. The psql variable `warehouses` sets its size, about 25 MB each.
CREATE TABLE warehouse (w int PRIMARY KEY, tax numeric(4, 4), total numeric(14, 2));
CREATE TABLE district (w int, d int, tax numeric(4, 4), total numeric(14, 2), next_order int, PRIMARY KEY (w, d));
CREATE TABLE item (i int PRIMARY KEY, name text, price numeric(5, 2));
CREATE TABLE customer (w int, d int, c int, name text, balance numeric(14, 2), notes text) PARTITION BY HASH (w);
CREATE TABLE inventory (w int, i int, quantity int, order_count int, notes text) PARTITION BY HASH (w);
CREATE TABLE purchase (w int, d int, o int, c int, entered_at timestamptz, carrier int) PARTITION BY HASH (w);
CREATE TABLE purchase_line (w int, d int, o int, n int, i int, amount numeric(8, 2), delivered_at timestamptz)
    PARTITION BY HASH (w);
CREATE TABLE open_purchase (w int, d int, o int, PRIMARY KEY (w, d, o));
CREATE TABLE payment (id bigserial PRIMARY KEY, w int, d int, c int, paid_at timestamptz, amount numeric(8, 2));
SELECT format('CREATE TABLE %I PARTITION OF %I FOR VALUES WITH (MODULUS 4, REMAINDER %s)', name || '_' || n, name, n)
    FROM unnest(ARRAY['customer', 'inventory', 'purchase', 'purchase_line']) name, generate_series(0, 3) n \gexec

INSERT INTO warehouse SELECT w, random() / 5, 0 FROM generate_series(1, :warehouses) w;
INSERT INTO district SELECT w, d, random() / 5, 0, 1 FROM warehouse, generate_series(1, 10) d;
INSERT INTO item SELECT i, md5(i::text), 1 + random() * 99 FROM generate_series(1, 50000) i;
INSERT INTO customer SELECT w, d, c, md5((c % 300)::text), 0, repeat(md5(random()::text), 14)
    FROM district, generate_series(1, 1000) c ORDER BY w, d, c;
INSERT INTO inventory SELECT w, i, 50, 0, repeat(md5(random()::text), 9) FROM warehouse, item ORDER BY w, i;

ALTER TABLE district ADD FOREIGN KEY (w) REFERENCES warehouse;
ALTER TABLE customer ADD PRIMARY KEY (w, d, c), ADD FOREIGN KEY (w, d) REFERENCES district;
ALTER TABLE inventory ADD PRIMARY KEY (w, i), ADD FOREIGN KEY (i) REFERENCES item;
ALTER TABLE purchase ADD PRIMARY KEY (w, d, o), ADD FOREIGN KEY (w, d, c) REFERENCES customer;
ALTER TABLE purchase_line ADD PRIMARY KEY (w, d, o, n), ADD FOREIGN KEY (w, d, o) REFERENCES purchase,
    ADD FOREIGN KEY (w, i) REFERENCES inventory;
ALTER TABLE open_purchase ADD FOREIGN KEY (w, d, o) REFERENCES purchase;
ALTER TABLE payment ADD FOREIGN KEY (w, d, c) REFERENCES customer;
CREATE INDEX ON customer (w, d, name);
CREATE INDEX ON purchase (w, d, c, o);

-- Items ascend within an order, so orders cannot deadlock.
CREATE PROCEDURE enter_order(pw int, pd int, pc int, first_item int, line_count int) LANGUAGE plpgsql AS $$
DECLARE
    order_id int;
    item_id int;
BEGIN
    UPDATE district SET next_order = next_order + 1 WHERE w = pw AND d = pd RETURNING next_order - 1 INTO order_id;
    INSERT INTO purchase VALUES (pw, pd, order_id, pc, now());
    INSERT INTO open_purchase VALUES (pw, pd, order_id);
    FOR line IN 1..line_count LOOP
        item_id := first_item + 997 * line;
        UPDATE inventory SET quantity = (quantity + 86) % 91 + 10, order_count = order_count + 1 WHERE w = pw AND i = item_id;
        INSERT INTO purchase_line SELECT pw, pd, order_id, line, i, 5 * price FROM item WHERE i = item_id;
    END LOOP;
END $$;

CREATE PROCEDURE enter_payment(pw int, pd int, pc int, paid numeric) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE customer SET balance = balance - paid WHERE w = pw AND d = pd AND c = pc;
    INSERT INTO payment VALUES (DEFAULT, pw, pd, pc, now(), paid);
    UPDATE district SET total = total + paid WHERE w = pw AND d = pd;
    UPDATE warehouse SET total = total + paid WHERE w = pw;
END $$;

CREATE PROCEDURE deliver_orders(pw int) LANGUAGE plpgsql AS $$
DECLARE
    order_id int;
BEGIN
    FOR pd IN 1..10 LOOP
        SELECT o INTO order_id FROM open_purchase WHERE w = pw AND d = pd ORDER BY o LIMIT 1 FOR UPDATE SKIP LOCKED;
        CONTINUE WHEN NOT FOUND;
        DELETE FROM open_purchase WHERE w = pw AND d = pd AND o = order_id;
        UPDATE purchase SET carrier = pd WHERE w = pw AND d = pd AND o = order_id;
        UPDATE purchase_line SET delivered_at = now() WHERE w = pw AND d = pd AND o = order_id;
    END LOOP;
END $$;

VACUUM ANALYZE warehouse, district, item, customer, inventory;
