\set w random(1, :warehouses)
\set d random(1, 10)
\set c random_exponential(1, 1000, 3)
CALL enter_payment(:w, :d, :c, 25);
