import java.net.URI;
import java.sql.DriverManager;
import java.sql.SQLException;

/** Inserts numbered rows on one JDBC connection until told to stop, and prints their count. */
public final class JdbcClient {
    private JdbcClient() {}

    public static void main(String[] arguments) throws SQLException {
        var uri = URI.create(System.getenv("DATABASE_URI"));
        var url = "jdbc:postgresql://%s:%d%s?%s".formatted(uri.getHost(), uri.getPort(), uri.getPath(), uri.getRawQuery());
        var credentials = uri.getUserInfo().split(":", 2);
        try (var connection = DriverManager.getConnection(url, credentials[0], credentials[1]);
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
