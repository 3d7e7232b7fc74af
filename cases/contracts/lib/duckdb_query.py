"""Runs the query of docs/operate/archive.md with the DuckDB driver that the module archive tests with."""
from harness import *

RUNNER_SOURCE = """
import java.sql.*;
void main(String[] arguments) throws Exception {
  try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
      ResultSet rows = connection.createStatement().executeQuery(arguments[0])) {
    while (rows.next()) System.out.println(rows.getString("key"));
  }
}
"""


def copy_duckdb_driver(directory):
    version = re.search(
        r"duckdb_jdbc</artifactId>\s*<version>(.*?)<", (ROOT / "archive/pom.xml").read_text()
    )[1]
    jar_path = (
        Path.home() / f".m2/repository/org/duckdb/duckdb_jdbc/{version}/duckdb_jdbc-{version}.jar"
    )
    assert (
        jar_path.exists()
    ), f"{jar_path.name} is not in the local Maven repository; run the tests of the module archive once"
    shutil.copy(jar_path, directory / "duckdb.jar")


def run_manual_query(directory, archive_directory, cluster):
    """Returns the column key of each row, and DuckDB's error."""
    list_path = directory / "uploads.csv"
    list_path.write_text(cluster.run_command("topic", "uploads", "parcels").stdout)
    query = read_code_blocks("docs/operate/archive.md", "sql")[0]
    query = query.replace("/mnt/archive", str(archive_directory))
    query = query.replace("uploads.csv", str(list_path))
    (directory / "RunQuery.java").write_text(RUNNER_SOURCE)
    result = subprocess.run(
        [
            find_java(),
            "--enable-native-access=ALL-UNNAMED",
            f"-Djava.io.tmpdir={directory / 'tmp'}",
            "-cp",
            directory / "duckdb.jar",
            directory / "RunQuery.java",
            query,
        ],
        capture_output=True,
        text=True,
        timeout=90,
    )
    assert (
        result.returncode == 0 or "SQLException" in result.stderr
    ), f"RunQuery failed: {result.stderr[-600:]}"
    return result.stdout.splitlines(), "".join(re.findall(r"SQLException: (.*)", result.stderr)[:1])
