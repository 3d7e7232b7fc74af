"""Extends connectors/lib/loopback.py, whose names it exports. Installs third-party programs under TOOL_DIRECTORY."""
import fcntl
import os
import sys
from pathlib import Path

LIB_DIRECTORY = Path(__file__).resolve().parent
CASES_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(CASES_DIRECTORY / "connectors/lib"))
from loopback import *
from kafka_checker import check_records, format_result  # noqa: F401

TOOL_DIRECTORY = Path(os.environ.get("CASE_TOOL_DIRECTORY", ROOT / "target/case-tools"))
KAFKA_PYTHON = TOOL_DIRECTORY / "kafka-python/bin/python"


def install_tool(name, script):
    """Runs script once in TOOL_DIRECTORY. May need the network, so it must precede run_scenario."""
    marker_path = TOOL_DIRECTORY / f"{name}.installed"
    if "SCENARIO_DIRECTORY" in os.environ:
        return
    TOOL_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with (TOOL_DIRECTORY / f"{name}.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not marker_path.exists():
            if subprocess.run(["bash", "-ec", script], cwd=TOOL_DIRECTORY).returncode:
                print(f"SETUP FAILED: cannot install {name}")
                sys.exit(2)
            marker_path.touch()


def install_maven_artifacts(name, *coordinates):
    """Copies the artifacts GROUP:ARTIFACT:VERSION and their dependencies to TOOL_DIRECTORY/name/lib."""
    dependencies = "".join(
        "<dependency><groupId>{}</groupId><artifactId>{}</artifactId><version>{}</version></dependency>".format(
            *coordinate.split(":")
        )
        for coordinate in coordinates
    )
    project = (
        f"<project><modelVersion>4.0.0</modelVersion><groupId>cases</groupId><artifactId>{name}</artifactId>"
        f"<version>1</version><dependencies>{dependencies}</dependencies></project>"
    )
    install_tool(
        name,
        f"source '{ROOT}/bin/find-jdk.sh'; require_jdk; mkdir -p {name}; cd {name}; echo '{project}' > pom.xml; "
        "mvn -q -B dependency:copy-dependencies -DoutputDirectory=lib",
    )


def install_python_clients():
    install_tool(
        "kafka-python",
        "micromamba create -q -y -p $PWD/kafka-python -c conda-forge python=3.10 kafka-python=2.3.0 aiokafka=0.10.0",
    )


def start_python_load(
    output_path, client_name, bootstrap, topic, duration_seconds, records_per_second, **settings
):
    """Starts python_kafka_load.py, which writes each record's outcome to output_path, and its log beside it."""
    with output_path.open("w") as output_file, output_path.with_suffix(".log").open(
        "w"
    ) as log_file:
        return subprocess.Popen(
            [
                KAFKA_PYTHON,
                "-B",
                "-u",
                LIB_DIRECTORY / "python_kafka_load.py",
                client_name,
                bootstrap,
                topic,
                str(duration_seconds),
                str(records_per_second),
                json.dumps(settings),
            ],
            stdout=output_file,
            stderr=log_file,
        )


def install_sarama_load():
    """Builds sarama_load.go with Debian's Go and Sarama, which it unpacks without installing them. Returns the program's path."""
    libraries = " ".join(
        f"golang-{name}-dev"
        for name in (
            "github-shopify-sarama",
            "github-davecgh-go-spew",
            "github-golang-snappy",
            "github-eapache-go-xerial-snappy",
            "github-cespare-xxhash",
            "github-klauspost-compress",
            "github-klauspost-crc32",
            "github-pierrec-lz4",
            "github-rcrowley-go-metrics",
            "golang-x-net",
            "gopkg-eapache-go-resiliency.v1",
            "gopkg-eapache-queue.v1",
        )
    )
    install_tool(
        "sarama",
        f"""mkdir -p sarama; cd sarama; apt-get download -qq golang-1.19-go golang-1.19-src {libraries}
        for package in *.deb; do dpkg -x $package .; done
        GO111MODULE=off CGO_ENABLED=0 GOROOT=$PWD/usr/lib/go-1.19 GOPATH=$PWD/usr/share/gocode GOCACHE=$PWD/cache \\
            usr/lib/go-1.19/bin/go build -o sarama_load {LIB_DIRECTORY}/sarama_load.go""",
    )
    return TOOL_DIRECTORY / "sarama/sarama_load"


def install_java_client(version):
    """Returns the command that runs connectors/lib/KafkaLoad.java with that version of kafka-clients."""
    from flink_job import find_java_home

    install_maven_artifacts(
        f"kafka-clients-{version}",
        f"org.apache.kafka:kafka-clients:{version}",
        "org.slf4j:slf4j-simple:1.7.36",
    )
    return [
        f"{find_java_home()}/bin/java",
        "-Xmx256m",
        "-XX:TieredStopAtLevel=1",
        "-XX:+UseSerialGC",
        "-cp",
        f"{TOOL_DIRECTORY}/kafka-clients-{version}/lib/*",
        CASES_DIRECTORY / "connectors/lib/KafkaLoad.java",
    ]


class Postgres:
    """A server on 127.0.0.1. It needs root."""

    URL = "postgresql://postgres@127.0.0.1/postgres"

    def __init__(self, parent_directory):
        self.directory = parent_directory / "postgres"
        self.directory.mkdir()
        parent_directory.chmod(0o711)
        shutil.chown(self.directory, "postgres")
        self.run_program("initdb", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync")
        self.run_program(
            "pg_ctl",
            "start",
            "-l",
            "server.log",
            "-o",
            "-c listen_addresses=127.0.0.1 -c unix_socket_directories=",
        )

    def run_program(self, name, *arguments):
        subprocess.run(
            [max(Path("/usr/lib/postgresql").glob(f"*/bin/{name}")), "-D", "data", *arguments],
            cwd=self.directory,
            user="postgres",
            stdout=subprocess.DEVNULL,
            check=True,
        )

    def run_statement(self, statement):
        return subprocess.check_output(["psql", "-qAtX", self.URL, "-c", statement], text=True)
