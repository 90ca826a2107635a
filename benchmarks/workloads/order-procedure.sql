\set w random(1, :warehouses)
\set d random(1, 10)
\set c random_exponential(1, 1000, 3)
\set i random_exponential(1, 35000, 5)
\set line_count random(5, 15)
CALL enter_order(:w, :d, :c, :i, :line_count);
