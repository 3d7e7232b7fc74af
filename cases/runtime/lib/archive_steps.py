"""Steps of the cases that use a directory as the archive. Import history/lib/scenario.py first."""
import json
import subprocess
from pathlib import Path

from scenario import RANGELOG, log_step, start_client


def start_archiving_brokers(cluster, *options):
    """Forms a cluster of three brokers with archive_faults.c. Returns the archive directory."""
    archive_directory, library_path = (
        cluster.directory / "archive",
        cluster.directory / "archive_faults.so",
    )
    archive_directory.mkdir()
    subprocess.run(
        [
            "cc",
            "-O2",
            "-w",
            "-U_FORTIFY_SOURCE",
            "-shared",
            "-fPIC",
            "-o",
            library_path,
            Path(__file__).with_name("archive_faults.c"),
        ],
        check=True,
    )

    def preload_library(broker):
        (broker.directory / "faults").mkdir()
        broker.environment.update(
            LD_PRELOAD=library_path,
            ARCHIVE_DIRECTORY=archive_directory,
            ARCHIVE_FAULT_STATE=broker.directory / "faults",
        )

    cluster.broker_options = [f"--archive=file://{archive_directory}", *options]
    cluster.add_brokers(3, preload_library)
    return archive_directory


def set_archive_fault(broker, fault_name, content=""):
    log_step(f"set the archive fault '{fault_name}' on broker {broker.id} {content}")
    (broker.directory / "faults" / fault_name).write_text(str(content))


def create_topic(cluster, topic, *options):
    assert (
        cluster.run_command("topic", "create", topic, *options).returncode == 0
    ), f"creation of {topic} failed"


def produce_records(broker, topic, first_index, record_count, value_bytes=100):
    body = "".join(
        json.dumps({"key": f"parcel-{index % 50}", "value": str(index).ljust(value_bytes, ".")})
        + "\n"
        for index in range(first_index, first_index + record_count)
    )
    status, response = broker.send_request("POST", f"/v1/topics/{topic}/records", body, 40)
    assert status == 200, f"produce to {topic} returned status {status}: {response}"


def describe_topic(broker, topic):
    status, description = broker.send_request("GET", f"/v1/topics/{topic}", None, 20)
    assert status == 200, f"the description of {topic} returned status {status}: {description}"
    return description


def get_health(broker):
    return broker.send_request("GET", "/v1/health", None, 20)[1]


def list_objects(archive_directory, topic):
    """Returns the topic's Parquet files, the oldest first."""
    return sorted(
        archive_directory.glob(f"*/*/topics/{topic}/*/*/*.parquet"),
        key=lambda path: path.stat().st_mtime,
    )


def start_consumer(cluster, topic, name, *options):
    """Reads the topic to its end. Returns the process, and the paths of its stdout and stderr."""
    output_path, error_path = cluster.directory / f"{name}.out", cluster.directory / f"{name}.err"
    with output_path.open("w") as output_file, error_path.open("w") as error_file:
        process = start_client(
            cluster,
            [
                RANGELOG,
                "consume",
                topic,
                "--from=earliest",
                "--until-end",
                *options,
                "--bootstrap",
                cluster.get_bootstrap(),
            ],
            stdout=output_file,
            stderr=error_file,
        )
    return process, output_path, error_path
