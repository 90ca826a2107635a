//! Random tables whose masked columns hold markers. A column's name selects its rule.

use rand::prelude::*;

const TABLE_COUNT: usize = 12;
const MARKER: &str = "'RAWMARK_random_' || id";

/// Returns a column's name, type and value.
fn generate_column(random: &mut StdRng, index: usize) -> (String, &'static str, String) {
    let (prefix, type_name, value) = *[
        ("secret", "text", "{}"),
        ("secret", "varchar(20)", "{}"),
        ("secret", "char(30)", "{}"),
        ("secret", "citext", "{} || 'é山'"),
        ("secret", "bytea", "convert_to({}, 'UTF8')"),
        ("erased", "jsonb", "to_jsonb({})"),
        ("erased", "text[]", "ARRAY[{}]"),
        ("replaced", "text", "{}"),
        ("kept", "int8", "id * 7"),
        ("kept", "text", "md5(id::text)"),
        ("kept", "int2", "nullif(id % 5, 0)"),
    ]
    .choose(random)
    .unwrap();
    (format!("{prefix}_{index}"), type_name, value.replace("{}", MARKER))
}

fn generate_table(random: &mut StdRng, table: &str) -> Vec<String> {
    let columns: Vec<_> = (0..random.random_range(1..6)).map(|index| generate_column(random, index)).collect();
    let definitions: String = columns.iter().map(|(name, type_name, _)| format!(", {name} {type_name}")).collect();
    let values: String = columns.iter().map(|(_, _, value)| format!(", {value}")).collect();
    let layout = [
        "",
        "TABLESPACE second_space",
        "WITH (fillfactor = 50, toast.autovacuum_enabled = false)",
        "PARTITION BY HASH (secret_key); CREATE TABLE {t}_a PARTITION OF {t} FOR VALUES WITH (MODULUS 2, REMAINDER 0);
            CREATE TABLE {t}_b PARTITION OF {t} FOR VALUES WITH (MODULUS 2, REMAINDER 1)",
        "PARTITION BY RANGE (id); CREATE TABLE {t}_a PARTITION OF {t} FOR VALUES FROM (0) TO (50);
            CREATE TABLE {t}_b PARTITION OF {t} DEFAULT PARTITION BY LIST (id); CREATE TABLE {t}_c PARTITION OF {t}_b DEFAULT",
        "; CREATE TABLE {t}_child (secret_extra text) INHERITS ({t});
            INSERT INTO {t}_child (id, secret_key, secret_extra) VALUES (0, 'RAWMARK_random_', 'RAWMARK_random_')",
    ];
    let row_count = random.random_range(1..1500);
    let mut statements = vec![
        format!(
            "CREATE TABLE {{t}} (id int, former text, secret_key text{definitions}) {}",
            layout.choose(random).unwrap()
        ),
        format!("INSERT INTO {{t}} SELECT id, {MARKER}, {MARKER}{values} FROM generate_series(1, {row_count}) id"),
        ["ALTER TABLE {t} DROP former", "ALTER TABLE {t} RENAME former TO erased_former"]
            .choose(random)
            .unwrap()
            .to_string(),
    ];
    let changes = [
        "CREATE INDEX ON {t} ({c})",
        "CREATE UNIQUE INDEX ON {t} (secret_key, id) INCLUDE ({c})",
        "CREATE INDEX ON {t} USING brin (secret_key)",
        "CREATE INDEX ON {t} USING spgist (secret_key) WHERE id > 9",
        "CREATE INDEX ON {t} USING gin ((ARRAY[secret_key]))",
        "DELETE FROM {t} WHERE id % 7 = {n}",
        "UPDATE {t} SET {c} = NULL WHERE id % 5 = 1",
        "BEGIN; UPDATE {t} SET secret_key = secret_key || 'x'; ROLLBACK",
        "VACUUM {t}",
        "ANALYZE {t}",
        "ALTER TABLE {t} ADD secret_late_{n} text DEFAULT 'RAWMARK_random_'; ALTER TABLE {t} ALTER secret_late_{n} DROP DEFAULT",
        "ALTER TABLE {t} ADD kept_late_{n} int8 NOT NULL DEFAULT 4{n}",
        "ALTER TABLE {t} ADD kept_long_{n} text STORAGE EXTERNAL; UPDATE {t} SET kept_long_{n} = repeat('ab', 3000) WHERE id < 9",
        "ALTER TABLE {t} ADD derived_{n} text GENERATED ALWAYS AS (secret_key || '!') STORED",
        "ALTER TABLE {t} ADD derived_{n} text GENERATED ALWAYS AS (secret_key || '!') VIRTUAL",
        "CREATE VIEW {t}_view_{n} AS SELECT {c}, secret_key FROM {t}",
        "CREATE MATERIALIZED VIEW {t}_view_{n} AS SELECT {c}, secret_key FROM {t}",
        "CREATE STATISTICS (mcv) ON id, secret_key FROM {t}; ANALYZE {t}",
    ];
    for index in 0..random.random_range(0..10) {
        let column = &columns.choose(random).unwrap().0;
        statements.push(changes.choose(random).unwrap().replace("{c}", column).replace("{n}", &index.to_string()));
    }
    statements.iter().map(|statement| statement.replace("{t}", table) + ";\n").collect()
}

pub fn generate_schema(seed: u64) -> String {
    let mut random = StdRng::seed_from_u64(seed);
    (0..TABLE_COUNT).flat_map(|index| generate_table(&mut random, &format!("random_{index}"))).collect()
}
