import java.sql.DriverManager;
import java.sql.SQLException;

/** Inserts numbered rows on one JDBC connection until told to stop, and prints their count. */
public final class JdbcClient {
    private JdbcClient() {}

    public static void main(String[] arguments) throws SQLException {
        try (var connection = DriverManager.getConnection(System.getenv("DATABASE_URI"));
                var setup = connection.createStatement();
                var insert = connection.prepareStatement("INSERT INTO rows (number) VALUES (?)");
                var readControl = connection.prepareStatement("SELECT should_stop FROM control")) {
            setup.execute("SET app.driver = 'jdbc'; SET ROLE writer");
            connection.setAutoCommit(false);
            int number = 0;
            boolean shouldStop = false;
            while (!shouldStop) {
                for (int index = 0; index < 3; index++) {
                    insert.setInt(1, ++number);
                    insert.addBatch();
                }
                insert.executeBatch();
                try (var result = readControl.executeQuery()) {
                    shouldStop = result.next() && result.getBoolean(1);
                }
                connection.commit();
            }
            System.out.println(number);
        }
    }
}
