"""A standalone Flink session cluster from Maven Central's jars, with the memory sizes of the distribution's default configuration."""
import re
import urllib.request
import zipfile
from client_cases import *
from flink_job import create_records, find_java_home  # noqa: F401

FLINK_CLASS_PATH = f"{TOOL_DIRECTORY}/flink/lib/*"
JOB_JAR = Path(os.environ.get("FLINK_JOB_JAR", TOOL_DIRECTORY / "standalone-job.jar"))
BUNDLED_JAR_PATTERN = (
    r"(rangelog-(client|runtime|protocol)|protobuf-java|hash4j|lz4-java|zstd-jni"
    r"|netty-(buffer|codec-base|common|handler|resolver|transport))-"
)
JAVA_OPTIONS = [
    "-XX:ActiveProcessorCount=2",
    "-XX:MaxMetaspaceSize=256m",
    "-Dorg.slf4j.simpleLogger.showDateTime=true",
    *[
        f"--add-opens=java.base/{name}=ALL-UNNAMED"
        for name in ("java.lang", "java.util", "java.nio", "sun.nio.ch")
    ],
]
SETTINGS = {
    "jobmanager.rpc.address": "127.0.0.1",
    "rest.address": "127.0.0.1",
    "taskmanager.host": "127.0.0.1",
    "jobmanager.bind-host": "127.0.0.1",
    "taskmanager.bind-host": "127.0.0.1",
    "rest.bind-address": "127.0.0.1",
    "jobmanager.memory.process.size": "1600m",
    "taskmanager.numberOfTaskSlots": 4,
    "taskmanager.cpu.cores": 4,
    "taskmanager.memory.task.heap.size": "384m",
    "taskmanager.memory.task.off-heap.size": "0m",
    "taskmanager.memory.framework.heap.size": "128m",
    "taskmanager.memory.framework.off-heap.size": "128m",
    "taskmanager.memory.network.min": "128m",
    "taskmanager.memory.network.max": "128m",
    "taskmanager.memory.managed.size": "512m",
    "taskmanager.memory.jvm-metaspace.size": "256m",
    "taskmanager.memory.jvm-overhead.min": "192m",
    "taskmanager.memory.jvm-overhead.max": "192m",
}


def build_job_jar():
    """Bundles StandaloneJob, the checkout's connector and its client."""
    install_maven_artifacts(
        "flink", "org.apache.flink:flink-clients:2.3.0", "org.slf4j:slf4j-simple:1.7.36"
    )
    if {"SCENARIO_DIRECTORY", "SKIP_FLINK_BUILD", "FLINK_JOB_JAR"} & set(os.environ):
        return
    try:
        build_directory = Path(
            subprocess.check_output(
                [
                    "bash",
                    "-ec",
                    (
                        "root=$PWD; source bin/find-jdk.sh; require_jdk; source bin/build-jars.sh;"
                        " require_build cli; echo $build"
                    ),
                ],
                text=True,
            ).strip()
        )
        with tempfile.TemporaryDirectory() as class_directory:
            subprocess.run(
                [
                    f"{find_java_home()}/bin/javac",
                    "--release=17",
                    "-nowarn",
                    "-proc:none",
                    "-d",
                    class_directory,
                    "-cp",
                    f"{FLINK_CLASS_PATH}:{build_directory}/*",
                    LIB_DIRECTORY / "StandaloneJob.java",
                    *ROOT.glob("connectors/flink/src/main/java/**/*.java"),
                ],
                check=True,
            )
            for path in build_directory.iterdir():
                if re.match(BUNDLED_JAR_PATTERN, path.name):
                    zipfile.ZipFile(path).extractall(class_directory)
            os.replace(
                shutil.make_archive(f"{JOB_JAR}-{os.getpid()}", "zip", class_directory), JOB_JAR
            )
    except (OSError, subprocess.CalledProcessError) as error:
        print(f"SETUP FAILED: {error}")
        sys.exit(2)


class FlinkCluster:
    def __init__(self, cluster, settings=None, task_manager_count=1, java_options=()):
        self.java_options = java_options
        self.cluster, self.directory = cluster, cluster.directory / "flink"
        self.directory.mkdir()
        self.java = os.environ.get("FLINK_JAVA", f"{find_java_home()}/bin/java")
        settings = {
            **SETTINGS,
            "io.tmp.dirs": self.directory,
            "execution.checkpointing.dir": f"file://{self.directory}/checkpoints",
            **(settings or {}),
        }
        (self.directory / "config.yaml").write_text(
            "".join(f"{name}: {value}\n" for name, value in settings.items())
        )
        self.job_manager = self.start_process(
            "jobmanager", "entrypoint.StandaloneSessionClusterEntrypoint", "-Xmx1g"
        )
        self.task_managers = [self.start_task_manager() for _ in range(task_manager_count)]
        wait_until(
            "Flink is ready",
            lambda: self.get_resource("overview").get("taskmanagers") == task_manager_count,
        )

    def start_process(self, name, class_name, *options):
        with (self.directory / f"{name}.out").open("a") as output_file, (
            self.directory / f"{name}.log"
        ).open("a") as log_file:
            return subprocess.Popen(
                [
                    self.java,
                    *JAVA_OPTIONS,
                    *self.java_options,
                    *options,
                    f"-Djava.io.tmpdir={self.directory}",
                    "-cp",
                    FLINK_CLASS_PATH,
                    f"org.apache.flink.runtime.{class_name}",
                    "--configDir",
                    self.directory,
                ],
                stdout=output_file,
                stderr=log_file,
            )

    def start_task_manager(self):
        return self.start_process(
            "taskmanager",
            "taskexecutor.TaskManagerRunner",
            "-Xmx512m",
            "-XX:MaxDirectMemorySize=256m",
            "-XX:+UseG1GC",
        )

    def get_resource(self, path):
        try:
            return json.load(
                urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                    f"http://127.0.0.1:8081/{path}", timeout=20
                )
            )
        except OSError:
            return {}

    def run_command(self, *arguments):
        result = subprocess.run(
            [
                self.java,
                *JAVA_OPTIONS,
                "-XX:TieredStopAtLevel=1",
                "-cp",
                FLINK_CLASS_PATH,
                "org.apache.flink.client.cli.CliFrontend",
                *map(str, arguments),
            ],
            env={**os.environ, "FLINK_CONF_DIR": str(self.directory)},
            capture_output=True,
            text=True,
            timeout=180,
        )
        assert result.returncode == 0, result.stderr[-3000:]
        return result.stdout

    def submit_job(self, *flink_options, **options):
        """Returns the job's ID."""
        output = self.run_command(
            "run",
            "-d",
            *flink_options,
            "-c",
            "StandaloneJob",
            JOB_JAR,
            *[
                f"{name}={value}"
                for name, value in {"bootstrap": self.cluster.get_bootstrap(), **options}.items()
            ],
        )
        return re.search(r"JobID (\w+)", output)[1]

    def get_job_state(self, job_id):
        return self.get_resource(f"jobs/{job_id}").get("state")

    def list_failures(self, job_id):
        return [
            entry["stacktrace"]
            for entry in self.get_resource(f"jobs/{job_id}/exceptions")
            .get("exceptionHistory", {})
            .get("entries", [])
        ]

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def find_lines(self, *kinds):
        return [
            line
            for line in (self.directory / "taskmanager.out").read_text().splitlines()
            if line.split(" ", 1)[0] in kinds
        ]

    def get_counts(self):
        return {
            line.split()[1]: int(line.split()[2])
            for line in self.find_lines("COUNT")
            if len(line.split()) == 3
        }
