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


def run_manual_query(directory, archive_directory, placeholders, query_index=0):
    """Returns the column key of each row, and DuckDB's error. placeholders replaces upper-case words of the query."""
    query = read_code_blocks("docs/operate/archive.md", "sql")[query_index].replace(
        "/mnt/archive", str(archive_directory)
    )
    for name, value in placeholders.items():
        query = re.sub(rf"\b{name}\b", value, query)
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


def find_placeholders(archive_directory, cluster):
    """Returns the values that the query asks the reader to fill in."""
    cluster_id = json.loads(cluster.run_command("cluster", "status", "--json").stdout)["clusterId"]
    return {
        "CLUSTER_ID": cluster_id,
        "TOPIC_ID": json.loads(
            cluster.run_command("topic", "describe", "parcels", "--json").stdout
        )["id"],
    }
