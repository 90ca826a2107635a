\set w random(1, :warehouses)
\set d random(1, 10)
\set c random_exponential(1, 1000, 3)
SELECT i, amount, quantity FROM purchase_line JOIN inventory USING (w, i)
    WHERE w = :w AND d = :d AND o = (SELECT max(o) FROM purchase WHERE w = :w AND d = :d AND c = :c);
