\set table_number random(1, 8)
\set id random(1, :table_size)
SELECT c FROM sbtest:table_number WHERE id = :id;
