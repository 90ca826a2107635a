//! Each driver keeps one busy connection, with a setting, a role and prepared statements, through two swaps.
//!
//! The drivers of other languages need `--ignored`, after a run of `tests/drivers/prepare`.

use crate::harness::{TestCluster, connect_to_uri, get_text, wait_until};

const SWAP_COUNT: usize = 2;
const SCHEMA: &str = "
    CREATE ROLE writer;
    CREATE TABLE control AS SELECT false AS should_stop;
    CREATE TABLE rows (number int, driver text DEFAULT current_setting('app.driver'), role text DEFAULT current_user,
                       server timestamptz DEFAULT pg_postmaster_start_time());
    GRANT ALL ON control, rows TO writer";

/// `run_client` inserts rows numbered from 1 until `control` says to stop, and returns their count.
async fn check_swaps(driver: &str, format: &str, run_client: impl AsyncFnOnce(String) -> String) {
    let cluster = TestCluster::start_with_arguments(&["--gateways=2"]).await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", SCHEMA).await;
    let uri = get_text(&cluster.run_json(&["uri", "shop", "--endpoint=writes", "--format", format]).await["uri"]);
    let swap_servers = async {
        for index in 0..=SWAP_COUNT {
            if index > 0 {
                cluster.run_json(&["swap", "shop"]).await;
            }
            let has_rows = "SELECT count(*) > 20 FROM rows WHERE server = pg_postmaster_start_time()";
            wait_until("the client writes on this server", async || cluster.run_sql("shop", has_rows).await == "t")
                .await;
        }
        cluster.run_sql("shop", "UPDATE control SET should_stop = true").await;
    };
    let (count, ()) = tokio::join!(run_client(uri), swap_servers);
    let summary =
        "SELECT driver, role, count(*), count(DISTINCT number), count(DISTINCT server) FROM rows GROUP BY 1, 2";
    assert_eq!(cluster.run_sql("shop", summary).await, format!("{driver}|writer|{count}|{count}|{}", SWAP_COUNT + 1));
}

#[tokio::test]
async fn tokio_postgres_survives_swaps() {
    check_swaps("tokio-postgres", "libpq", async |uri| {
        let client = connect_to_uri(&uri).await.unwrap();
        client.batch_execute("SET app.driver = 'tokio-postgres'; SET ROLE writer").await.unwrap();
        let insert = client.prepare("INSERT INTO rows (number) VALUES ($1)").await.unwrap();
        let mut count = 0;
        while !client.query_one("SELECT should_stop FROM control", &[]).await.unwrap().get::<_, bool>(0) {
            let insert_row = async |number: i32| client.execute(&insert, &[&number]).await.unwrap();
            tokio::join!(insert_row(count + 1), insert_row(count + 2));
            count += 2;
        }
        count.to_string()
    })
    .await;
}

mod other_languages {
    use tokio::process::Command;

    use super::check_swaps;
    use crate::harness::{TestCluster, capture_output, connect_to_uri, get_text, wait_until};

    const SOURCE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/drivers");
    const INSTALL_DIRECTORY: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/drivers");
    const PYTHON: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/drivers/python/bin/python");

    async fn run_program(command: &mut Command, uri: String) -> String {
        let output = capture_output(command.current_dir(SOURCE_DIRECTORY).env("DATABASE_URI", uri)).await;
        assert_eq!(output.exit_code, Some(0), "{}", output.stderr);
        output.stdout.trim().to_owned()
    }

    async fn run_through_pgbouncer(entry: String, client: &mut Command) -> String {
        let directory = branchline_runtime::create_postgres_temp_directory().unwrap();
        let port = branchline_runtime::reserve_ports(directory.path(), 1).unwrap()[0];
        let settings = format!("listen_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\nauth_type = any");
        let path = directory.path().join("pgbouncer.ini");
        std::fs::write(&path, format!("[databases]\nshop = {entry}\n[pgbouncer]\n{settings}\n")).unwrap();
        let mut command = Command::new("/usr/sbin/pgbouncer");
        if let Some((user_id, group_id)) = branchline_runtime::get_postgres_user() {
            command.uid(user_id).gid(group_id);
        }
        let _pgbouncer = command.arg(&path).kill_on_drop(true).spawn().unwrap();
        let uri = format!("postgresql://app@127.0.0.1:{port}/shop");
        wait_until("PgBouncer accepts a login", async || connect_to_uri(&uri).await.is_ok()).await;
        run_program(client, uri).await
    }

    async fn check_program(driver: &str, command: &mut Command) {
        check_swaps(driver, driver, async |uri| run_program(command, uri).await).await;
    }

    #[tokio::test]
    #[ignore = "needs tests/drivers/prepare"]
    async fn psycopg_survives_swaps() {
        let python = format!("{INSTALL_DIRECTORY}/python/bin/python");
        check_program("psycopg", Command::new(python).arg("psycopg_client.py")).await;
    }

    #[tokio::test]
    #[ignore = "needs tests/drivers/prepare"]
    async fn node_postgres_survives_swaps() {
        let modules = format!("{INSTALL_DIRECTORY}/node_modules");
        check_program("node-postgres", Command::new("node").arg("node_client.mjs").env("NODE_PATH", modules)).await;
    }

    #[tokio::test]
    #[ignore = "needs tests/drivers/prepare"]
    async fn python_libraries_accept_their_uris_and_fail_over() {
        let cluster = TestCluster::start_with_arguments(&["--gateways=2"]).await;
        cluster.create_database("shop", &[]).await;
        cluster.run_sql("shop", "CREATE DATABASE \"sales_eu-1\"").await;
        for is_first_gateway_down in [false, true] {
            if is_first_gateway_down {
                cluster.kill_nodes(&["gateway-1"]).await;
            }
            for format in ["libpq", "asyncpg", "django", "sqlalchemy"] {
                let result = cluster
                    .run_json(&["uri", "shop", "--endpoint=reads", "--database=sales_eu-1", "--format", format])
                    .await;
                let query = "SELECT current_database() || ' ' || current_setting('transaction_read_only')";
                let mut command = Command::new(format!("{INSTALL_DIRECTORY}/python/bin/python"));
                let output =
                    run_program(command.args(["python_query.py", format, query]), get_text(&result["uri"])).await;
                assert_eq!(output, "sales_eu-1 on", "{format}");
            }
        }
    }

    #[tokio::test]
    #[ignore = "needs tests/drivers/prepare"]
    async fn pgbouncer_survives_swaps() {
        check_swaps("psycopg", "pgbouncer", async |entry| {
            run_through_pgbouncer(entry, Command::new(PYTHON).arg("psycopg_client.py")).await
        })
        .await;
    }

    #[tokio::test]
    #[ignore = "needs tests/drivers/prepare"]
    async fn jdbc_survives_swaps() {
        let class_path = format!("{INSTALL_DIRECTORY}/java:{INSTALL_DIRECTORY}/java/*");
        check_program("jdbc", Command::new("java").args(["-cp", &class_path, "JdbcClient"])).await;
    }

    #[tokio::test]
    #[ignore = "needs tests/drivers/prepare"]
    async fn drivers_read_their_commits_on_replicas_that_are_replaced() {
        const SCHEMA: &str = "
            CREATE TABLE control AS SELECT 0 AS number, false AS should_stop;
            CREATE TABLE reads (replica text);
            CREATE VIEW observation AS SELECT number, current_setting('app.driver'),
                CASE WHEN (pg_stat_file('standby.signal', true)).size IS NOT NULL
                THEN pg_postmaster_start_time()::text END, should_stop FROM control";
        let cluster = TestCluster::start().await;
        cluster.create_database("shop", &[]).await;
        cluster.run_json(&["endpoint", "create", "shop", "reports", "--replicas=1"]).await;
        let fetch_uri = async |endpoint, database, format| {
            let arguments = ["uri", "shop", "--endpoint", endpoint, "--database", database, "--format", format];
            get_text(&cluster.run_json(&arguments).await["uri"])
        };
        let mut observers = Vec::new();
        for driver in ["psycopg", "jdbc", "pgbouncer"] {
            cluster.run_sql("shop", &format!("CREATE DATABASE {driver}")).await;
            let observer = connect_to_uri(&fetch_uri("writes", driver, "libpq").await).await.unwrap();
            observer.batch_execute(SCHEMA).await.unwrap();
            observers.push(observer);
        }
        let [mut psycopg, mut pooled_psycopg, mut jdbc] = [PYTHON, PYTHON, "java"].map(Command::new);
        psycopg.arg("psycopg_reader.py").env("WRITER_URI", fetch_uri("writes", "psycopg", "psycopg").await);
        pooled_psycopg.arg("psycopg_reader.py").env("WRITER_URI", fetch_uri("writes", "pgbouncer", "psycopg").await);
        let class_path = format!("{INSTALL_DIRECTORY}/java:{INSTALL_DIRECTORY}/java/*");
        jdbc.args(["-cp", &class_path, "JdbcReader"]).env("WRITER_URI", fetch_uri("writes", "jdbc", "jdbc").await);
        let replace_servers = async {
            for replica_count in [1_i64, 2] {
                if replica_count > 1 {
                    cluster.run_json(&["swap", "--all"]).await;
                }
                let has_read =
                    "SELECT count(*) = $1 FROM (SELECT FROM reads GROUP BY replica HAVING count(replica) > 20)";
                for observer in &observers {
                    wait_until("the client reads on this replica", async || {
                        observer.query_one(has_read, &[&replica_count]).await.unwrap().get(0)
                    })
                    .await;
                }
            }
            for observer in &observers {
                observer.batch_execute("UPDATE control SET should_stop = true").await.unwrap();
            }
        };
        let (psycopg_count, jdbc_count, pooled_count, ()) = tokio::join!(
            run_program(&mut psycopg, fetch_uri("reports", "psycopg", "psycopg").await),
            run_program(&mut jdbc, fetch_uri("reports", "jdbc", "jdbc").await),
            run_through_pgbouncer(fetch_uri("reports", "pgbouncer", "pgbouncer").await, &mut pooled_psycopg),
            replace_servers
        );
        for (observer, count) in observers.iter().zip([psycopg_count, jdbc_count, pooled_count]) {
            assert_eq!(
                observer.query_one("SELECT count(*)::text FROM reads", &[]).await.unwrap().get::<_, &str>(0),
                count
            );
        }
    }
}
