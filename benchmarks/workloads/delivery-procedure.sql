\set w random(1, :warehouses)
CALL deliver_orders(:w);
