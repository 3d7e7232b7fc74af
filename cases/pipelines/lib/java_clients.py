"""Compiles and starts the Java clients of a TokenCluster."""
import json
import subprocess
import sys
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parents[2] / "rights/lib"))
from token_cluster import find_java

COPY_WORKER_PATH = Path(__file__).with_name("CopyWorker.java")
JAVA_OPTIONS = [
    "-Xmx512m",
    "-XX:+UseSerialGC",
    "-XX:TieredStopAtLevel=1",
    "--enable-native-access=ALL-UNNAMED",
    "--sun-misc-unsafe-memory-access=allow",
]


class JavaProgram:
    """One source file, which is compiled against the jars of a running broker."""

    def __init__(self, cluster, source_path):
        self.cluster, self.class_name, self.java = cluster, source_path.stem, find_java()
        arguments = Path(f"/proc/{cluster.processes[0].pid}/cmdline").read_text().split("\0")
        self.class_path = f"{arguments[arguments.index('-cp') + 1]}:{cluster.directory}"
        subprocess.run(
            [f"{self.java}c", "-cp", self.class_path, "-d", cluster.directory, source_path],
            check=True,
        )

    def start_process(self, role, token_name, output_name, *arguments):
        """Writes standard output to output_name.out, and standard error to output_name.err."""
        directory = self.cluster.directory
        with open(directory / f"{output_name}.out", "w") as output_file:
            with open(directory / f"{output_name}.err", "w") as error_file:
                return subprocess.Popen(
                    [self.java, *JAVA_OPTIONS, "-cp", self.class_path, self.class_name]
                    + [role, self.cluster.bootstrap, token_name, *arguments],
                    cwd=directory,
                    stdout=output_file,
                    stderr=error_file,
                )

    def read_lines(self, pattern):
        """Returns the words of each complete line in the standard outputs that match pattern."""
        return [
            line.split()
            for path in sorted(self.cluster.directory.glob(f"{pattern}.out"))
            for line in path.read_text().split("\n")[:-1]
        ]

    def run_process(self, role, token_name, *arguments, timeout_seconds=120):
        process = self.start_process(role, token_name, role, *arguments)
        exit_code = process.wait(timeout_seconds)
        errors = (self.cluster.directory / f"{role}.err").read_text()[-1500:]
        assert exit_code == 0, f"{role} exited with {exit_code}: {errors}"
        return self.read_lines(role)


def send_input(cluster, topic, output_topic, value):
    """CopyWorker copies value to output_topic."""
    body = json.dumps({"key": output_topic, "value": value})
    cluster.call_api("ops", "POST", f"/v1/topics/{topic}/records", body)
