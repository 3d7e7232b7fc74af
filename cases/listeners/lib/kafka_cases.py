"""Extends connectors/lib/loopback.py, whose names it exports. With --previous, the brokers run release 0.4.0."""
import sys
from pathlib import Path

CASES_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(CASES_DIRECTORY / "connectors/lib"))
from loopback import *
from kafka_checker import check_records, format_result  # noqa: F401

USES_PREVIOUS_RELEASE = "--previous" in sys.argv
KAFKAJS_DIRECTORY = (
    Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "rangelog/kafkajs-2.2.4"
)
KAFKAJS_PATH = KAFKAJS_DIRECTORY / "node_modules/kafkajs"


def get_option(name, default):
    return next(
        (argument.split("=", 1)[1] for argument in sys.argv if argument.startswith(f"--{name}=")),
        default,
    )


def install_kafkajs():
    if (
        not KAFKAJS_PATH.is_dir()
        and subprocess.run(
            ["npm", "install", "--silent", "--prefix", KAFKAJS_DIRECTORY, "kafkajs@2.2.4"]
        ).returncode
    ):
        print("SETUP FAILED: cannot install KafkaJS")
        sys.exit(2)


def start_cluster(cluster, java_options=""):
    """Returns the addresses of the Kafka listeners."""
    addresses = cluster.enable_kafka()
    for broker in cluster.brokers:
        broker.environment[
            "RANGELOG_JAVA_OPTIONS"
        ] = f"-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 {java_options}"
        if USES_PREVIOUS_RELEASE:
            broker.launcher = os.environ["PREVIOUS_LAUNCHER"]
    cluster.start_brokers()
    return addresses


def run_case(scenario):
    run_scenario(scenario, needs_previous_release=USES_PREVIOUS_RELEASE)
