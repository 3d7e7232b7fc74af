package io.rangelog.examples.billing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A PostgreSQL server for one test class, on loopback and in a temporary directory. */
final class PostgresServer implements BeforeAllCallback, AfterAllCallback {
  private static final Path DEBIAN_DIRECTORY = Path.of("/usr/lib/postgresql");

  /** PostgreSQL refuses to run as root, so root runs it as the account of its package. */
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final String password = UUID.randomUUID().toString();
  private Path directory;
  private int port;
  private int schemaCount;

  @Override
  public void beforeAll(ExtensionContext context) throws Exception {
    directory = Files.createTempDirectory("rangelog-postgres");
    Path passwordFile = Files.writeString(directory.resolve("password"), password);
    if (IS_ROOT) {
      var owner =
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("postgres");
      Files.setOwner(directory, owner);
      Files.setOwner(passwordFile, owner);
    }
    runProgram("initdb -D data -U postgres --pwfile password -A md5 -E UTF8 --no-locale --no-sync");
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    Files.writeString(
        directory.resolve("data/postgresql.auto.conf"),
        "port = %d\nlisten_addresses = '127.0.0.1'\nunix_socket_directories = ''\n"
            .formatted(port));
    runProgram("pg_ctl start -D data -l server.log");
    executeStatement(
        createUrl("postgres"), "CREATE ROLE billing LOGIN PASSWORD '" + password + "'");
    executeStatement(
        createUrl("postgres"),
        "CREATE ROLE member LOGIN IN ROLE billing PASSWORD '"
            + password
            + "'; ALTER ROLE member SET role = billing");
  }

  @Override
  public void afterAll(ExtensionContext context) throws Exception {
    if (Files.exists(directory.resolve("data/postmaster.pid"))) {
      runProgram("pg_ctl stop -D data -m immediate");
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  /** Returns the JDBC URL of a new, empty schema, for a role that has no other privileges. */
  String createSchema() throws SQLException {
    String schema = "test_" + ++schemaCount;
    executeStatement(createUrl("postgres"), "CREATE SCHEMA " + schema + " AUTHORIZATION billing");
    return createUrl("billing") + "&currentSchema=" + schema;
  }

  /** Returns the JDBC URL of a new, empty database that stores text in {@code encoding}. */
  String createDatabase(String encoding) throws SQLException {
    String database = "test_" + ++schemaCount;
    executeStatement(
        createUrl("postgres"),
        "CREATE DATABASE %s OWNER billing TEMPLATE template0 ENCODING '%s'"
            .formatted(database, encoding));
    return createUrl("billing").replace("/postgres?", "/" + database + "?");
  }

  /** Ends all connections without a checkpoint, so that the server starts with crash recovery. */
  void crashAndRestart() throws IOException, InterruptedException {
    runProgram("pg_ctl restart -D data -l server.log -m immediate");
  }

  static void executeStatement(String jdbcUrl, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(jdbcUrl);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns the first column of each row. */
  static List<String> queryColumn(String jdbcUrl, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection(jdbcUrl);
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }

  private String createUrl(String role) {
    return "jdbc:postgresql://127.0.0.1:%d/postgres?sslmode=disable&user=%s&password=%s"
        .formatted(port, role, password);
  }

  private void runProgram(String commandLine) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(commandLine.split(" ", -1)));
    command.set(0, findProgram(command.getFirst()));
    if (IS_ROOT) {
      command.addAll(
          0, List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"));
    }
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("exit code of %s; output: %s", command, output).isZero();
  }

  /** Debian keeps the server's programs out of PATH. */
  private static String findProgram(String name) throws IOException {
    if (!Files.isDirectory(DEBIAN_DIRECTORY)) {
      return name;
    }
    try (Stream<Path> versions = Files.list(DEBIAN_DIRECTORY)) {
      return versions
          .filter(version -> Files.exists(version.resolve("bin/initdb")))
          .max(Comparator.naturalOrder())
          .map(version -> version.resolve("bin").resolve(name).toString())
          .orElse(name);
    }
  }
}
