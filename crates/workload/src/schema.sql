CREATE TABLE order_workload (loaded_order_count bigint NOT NULL);
CREATE TABLE stock (
    item_id bigint NOT NULL,
    price_cents bigint NOT NULL,
    shipped_quantity bigint NOT NULL,
    description bytea NOT NULL
) WITH (fillfactor = 85);
CREATE TABLE orders (
    id bigint NOT NULL,
    customer_id bigint NOT NULL,
    created_at timestamptz NOT NULL DEFAULT now(),
    address bytea NOT NULL
);
-- Line 1 is the item, and line 2 is the freight, which has no item.
CREATE TABLE order_lines (
    order_id bigint NOT NULL,
    line_number bigint NOT NULL,
    item_id bigint,
    quantity bigint NOT NULL,
    note bytea NOT NULL
);
CREATE TABLE shipments (
    order_id bigint NOT NULL,
    depot_id bigint NOT NULL,
    label bytea NOT NULL
);
