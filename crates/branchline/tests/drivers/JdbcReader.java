import java.sql.DriverManager;
import java.sql.SQLException;

/** Reads each of its own commits through a second connection until told to stop, and prints their count. */
public final class JdbcReader {
    private JdbcReader() {}

    public static void main(String[] arguments) throws SQLException {
        try (var writer = DriverManager.getConnection(System.getenv("WRITER_URI"));
                var reader = DriverManager.getConnection(System.getenv("DATABASE_URI"));
                var setup = reader.createStatement();
                var update = writer.prepareStatement("UPDATE control SET number = ?");
                var insert = writer.prepareStatement("INSERT INTO reads VALUES (?)");
                var select = reader.prepareStatement("TABLE observation")) {
            setup.execute("SET app.driver = 'jdbc'");
            reader.setReadOnly(true);
            int number = 0;
            boolean shouldStop = false;
            while (!shouldStop) {
                update.setInt(1, ++number);
                update.execute();
                // Enabling autocommit also commits the previous iteration's transaction.
                reader.setAutoCommit(number % 2 == 0);
                try (var result = select.executeQuery()) {
                    if (!result.next() || result.getInt(1) != number || !result.getString(2).equals("jdbc")) {
                        throw new IllegalStateException("wrong row after number=" + number);
                    }
                    insert.setString(1, result.getString(3));
                    shouldStop = result.getBoolean(4);
                }
                insert.execute();
            }
            System.out.println(number);
        }
    }
}
