"""An Apache Kafka broker, and MirrorMaker 2 with the settings of docs/develop/kafka.md."""
import re
from client_cases import *
from flink_job import find_java_home

SOURCE_ADDRESS = "127.0.0.1:9092"


def install_kafka():
    install_python_clients()
    install_maven_artifacts(
        "kafka",
        *[
            f"org.apache.kafka:{name}:4.4.0"
            for name in ("kafka_2.13", "connect-runtime", "connect-mirror")
        ],
        "org.slf4j:slf4j-simple:1.7.36",
    )


def start_java(log_path, *arguments):
    with log_path.open("a") as log_file:
        return subprocess.Popen(
            [
                f"{find_java_home()}/bin/java",
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Dorg.slf4j.simpleLogger.log.org.apache.kafka.connect.mirror.MirrorSourceTask=off",
                "-cp",
                f"{TOOL_DIRECTORY}/kafka/lib/*",
                *map(str, arguments),
            ],
            cwd=log_path.parent,
            stdout=log_file,
            stderr=log_file,
        )


def start_kafka(directory, port=9092, extra_settings=""):
    """Returns the broker's process."""
    directory.mkdir()
    config_path, log_path = directory / "server.properties", directory / "kafka.log"
    config_path.write_text(
        f"process.roles=broker,controller\nnode.id=1\ncontroller.quorum.voters=1@127.0.0.1:{port + 1}\n"
        f"listeners=PLAINTEXT://127.0.0.1:{port},CONTROLLER://127.0.0.1:{port + 1}\ncontroller.listener.names=CONTROLLER\n"
        f"log.dirs={directory}/data\noffsets.topic.replication.factor=1\ntransaction.state.log.replication.factor=1\n"
        f"transaction.state.log.min.isr=1\ntransaction.state.log.num.partitions=1\n{extra_settings}"
    )
    assert (
        start_java(
            log_path,
            "kafka.tools.StorageTool",
            "format",
            "-t",
            f"q1Sh-9_ISia_zwGIN{port}Q",
            "-c",
            config_path,
        ).wait()
        == 0
    ), log_path.read_text()[-1000:]
    process = start_java(log_path, "kafka.Kafka", config_path)
    wait_until("Kafka is ready", lambda: "Kafka Server started" in log_path.read_text())
    return process


def run_kafka_python(source):
    """Runs source with the names of kafka-python, and with admin, a client of the source cluster. Returns its output."""
    header = f"from kafka import *\nfrom kafka.admin import *\nadmin = KafkaAdminClient(bootstrap_servers='{SOURCE_ADDRESS}')\n"
    return subprocess.check_output(
        [KAFKA_PYTHON, "-B", "-c", header + source], text=True, timeout=120
    )


def produce_to_kafka(first_value, end_value, topic="parcels"):
    subprocess.run(
        ["kcat", "-P", "-K=", "-b", SOURCE_ADDRESS, "-t", topic],
        check=True,
        text=True,
        timeout=60,
        input="".join(f"parcel-{value % 100}={value}\n" for value in range(first_value, end_value)),
    )


def start_mirror_maker(directory, target_address, connector_settings=""):
    """Returns its process. Its log is directory/connect.log."""
    names = []
    for name, text in re.findall(
        r"```properties\n# (\S+)\n([^`]*)```", (ROOT / "docs/develop/kafka.md").read_text()
    ):
        text = text.replace("kafka-1:9092", SOURCE_ADDRESS).replace("broker-1:9400", target_address)
        (directory / name).write_text(
            text + (connector_settings if name == "mirror.properties" else "")
        )
        names.append(name)
    return start_java(
        directory / "connect.log", "org.apache.kafka.connect.cli.ConnectStandalone", *names
    )


def get_connector_states():
    connection = http.client.HTTPConnection("127.0.0.1", 8083, timeout=20)
    connection.request("GET", "/connectors/mirror/status")
    status = json.load(connection.getresponse())
    return [part["state"] for part in (status["connector"], *status["tasks"])]


def count_records(cluster, topic="parcels"):
    return len(
        cluster.run_command("consume", topic, "--until-end", check=False).stdout.splitlines()
    )
