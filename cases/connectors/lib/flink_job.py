"""Builds the checkout's Flink connector and CheckedJob.java, and runs that job as a process with a local Flink cluster."""
import fcntl
import os
import subprocess
import sys
import threading
from pathlib import Path

OUTPUT_DIRECTORY = Path.cwd() / "connectors/flink/target"
CLASS_PATH_FILE = OUTPUT_DIRECTORY / "test-classpath.txt"
JOB_CLASS_DIRECTORY = OUTPUT_DIRECTORY / "checked-job"
LOGBACK_CONFIG = """<configuration><appender name="err" class="ch.qos.logback.core.ConsoleAppender"><target>System.err</target>
<encoder><pattern>%d{HH:mm:ss.SSS} %level %logger{0} %msg%n</pattern></encoder></appender>
<root level="INFO"><appender-ref ref="err"/></root></configuration>"""


def find_java_home():
    return subprocess.check_output(
        ["bash", "-c", "source bin/find-jdk.sh; require_jdk; echo $JAVA_HOME"], text=True
    ).strip()


def get_class_path():
    """Omits the broker's logging configurator and native TLS library, which only the connector's tests depend on."""
    entries = [
        entry
        for entry in CLASS_PATH_FILE.read_text().strip().split(":")
        if not entry.endswith("/server/target/classes") and "netty-tcnative" not in entry
    ]
    return ":".join([str(JOB_CLASS_DIRECTORY), f"{OUTPUT_DIRECTORY}/classes", *entries])


def build_job():
    """May need the network. Does nothing inside the scenario's namespaces, or if the variable SKIP_FLINK_BUILD is set."""
    if {"SCENARIO_DIRECTORY", "SKIP_FLINK_BUILD"} & set(os.environ):
        return
    OUTPUT_DIRECTORY.mkdir(exist_ok=True)
    lock_file = (OUTPUT_DIRECTORY / "checked-job.lock").open("w")
    try:
        fcntl.flock(lock_file, fcntl.LOCK_EX)  # Concurrent Maven builds of one checkout fail.
        java_home = find_java_home()
        subprocess.run(
            [
                "mvn",
                "-q",
                "-B",
                "-pl",
                "connectors/flink",
                "-am",
                "-DskipLint",
                "-Dmaven.test.skip",
                "compile",
                "dependency:build-classpath",
                f"-Dmdep.outputFile=target/{CLASS_PATH_FILE.name}",
            ],
            check=True,
            env={**os.environ, "JAVA_HOME": java_home},
        )
        subprocess.run(
            [
                f"{java_home}/bin/javac",
                "--release=17",
                "-nowarn",
                "-proc:none",
                "-cp",
                get_class_path(),
                "-d",
                JOB_CLASS_DIRECTORY,
                Path(__file__).with_name("CheckedJob.java"),
            ],
            check=True,
        )
        (JOB_CLASS_DIRECTORY / "logback-test.xml").write_text(LOGBACK_CONFIG)
    except (OSError, subprocess.CalledProcessError) as error:
        print(f"SETUP FAILED: {error}")
        sys.exit(2)
    finally:
        lock_file.close()


class Job:
    """options and settings become the arguments of CheckedJob. The variable FLINK_JAVA selects another JVM."""

    def __init__(self, cluster, settings=None, **options):
        self.lines = []
        self.directory = cluster.directory / f"job-{len(list(cluster.directory.glob('job-*')))}"
        self.directory.mkdir()
        arguments = {
            "bootstrap": cluster.get_bootstrap(),
            "execution.checkpointing.dir": f"file://{self.directory}/checkpoints",
            "io.tmp.dirs": self.directory,
            **options,
            **(settings or {}),
        }
        with (self.directory / "flink.log").open("w") as log_file:
            self.process = subprocess.Popen(
                [
                    os.environ.get("FLINK_JAVA", f"{find_java_home()}/bin/java"),
                    "-Xmx1g",
                    "-XX:+UseSerialGC",
                    f"-Djava.io.tmpdir={self.directory}",
                    "-cp",
                    get_class_path(),
                    "CheckedJob",
                    *[f"{name}={value}" for name, value in arguments.items()],
                ],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log_file,
                text=True,
            )
        self.reader = threading.Thread(target=self.collect_lines, daemon=True)
        self.reader.start()

    def collect_lines(self):
        for line in self.process.stdout:
            self.lines.append(line.rstrip("\n"))

    def find_lines(self, *kinds):
        return [line for line in list(self.lines) if line.split(" ", 1)[0] in kinds]

    def get_counts(self):
        """Returns the last reported count of elements by key."""
        return {line.split()[1]: int(line.split()[2]) for line in self.find_lines("COUNT")}

    def read_log(self):
        return (self.directory / "flink.log").read_text()

    def find_last_checkpoint(self):
        paths = sorted(
            self.directory.glob("checkpoints/*/chk-*/_metadata"),
            key=lambda path: int(path.parent.name[4:]),
        )
        return f"file://{paths[-1].parent}" if paths else None

    def send_command(self, command):
        self.process.stdin.write(command + "\n")
        self.process.stdin.flush()

    def kill_process(self):
        self.process.kill()
        self.process.wait()
        self.reader.join()


def create_records(key_count, first_value, end_value):
    return [
        {"key": f"parcel-{key_index}", "value": str(value)}
        for value in range(first_value, end_value)
        for key_index in range(key_count)
    ]
