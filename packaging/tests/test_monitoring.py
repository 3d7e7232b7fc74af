"""Tests the alert rules and the dashboard with a real Prometheus that scrapes real brokers."""

import json
import re
import socket
import subprocess
import tempfile
import unittest
import urllib.parse
import urllib.request
from pathlib import Path

from commands import PROJECT_DIRECTORY, RANGELOG, run_command, wait_until

ALERTS_FILE = PROJECT_DIRECTORY / "packaging/monitoring/alerts.yml"
DASHBOARD_FILE = PROJECT_DIRECTORY / "packaging/monitoring/dashboard.json"
ALERT_TESTS_FILE = Path(__file__).with_name("alert_tests.yml")


class AlertRuleTest(unittest.TestCase):
    def test_each_alert_fires_after_its_delay(self):
        run_command("promtool", "test", "rules", ALERT_TESTS_FILE)
        self.assertEqual(
            set(re.findall(r"alert: (\w+)", ALERTS_FILE.read_text())),
            set(re.findall(r'alertname="(\w+)"', ALERT_TESTS_FILE.read_text())),
        )


class ScrapedMetricsTest(unittest.TestCase):
    def test_every_query_has_data(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        url = self.start_prometheus(directory, self.start_cluster(directory / "cluster"))
        queries = re.findall(r"rangelog_\w+", ALERTS_FILE.read_text()) + [
            target["expr"].replace("$job", "rangelog").replace("$__rate_interval", "1m")
            for panel in json.loads(DASHBOARD_FILE.read_text())["panels"]
            for target in panel["targets"]
        ]
        for query in queries:
            wait_until(lambda: run_query(url, query), f"a result of {query}")

    def start_cluster(self, directory):
        """Returns the brokers' HTTP addresses."""
        self.addCleanup(run_command, RANGELOG, "cluster", "down", "--dir", directory)
        archive_directory = directory.with_name("archive")
        archive_directory.mkdir()
        options = ["--brokers=3", f"--archive={archive_directory.as_uri()}"]
        addresses = run_command(RANGELOG, "cluster", "up", "--dir", directory, *options)
        bootstrap = f"--bootstrap={addresses}"
        run_command(RANGELOG, "topic", "create", "parcels", bootstrap)
        run_command(RANGELOG, "produce", "parcels", bootstrap, input='{"key": "k", "value": "v"}')
        run_command(RANGELOG, "consume", "parcels", bootstrap, "--group=billing", "--until-end")
        return [
            urllib.parse.urlsplit(file.read_text().strip()).netloc
            for file in directory.glob("broker-*/http-url")
        ]

    def start_prometheus(self, directory, targets):
        jobs = [
            {"job_name": "rangelog", "static_configs": [{"targets": targets}]},
            {
                "job_name": "rangelog-groups",
                "metrics_path": "/v1/groups/metrics",
                "static_configs": [{"targets": [targets[0]]}],
            },
        ]
        config = {"global": {"scrape_interval": "2s"}, "scrape_configs": jobs}
        (directory / "prometheus.yml").write_text(json.dumps(config))
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = f"127.0.0.1:{listener.getsockname()[1]}"
        command = ["prometheus", f"--web.listen-address={address}", "--log.level=warn"]
        command += ["--config.file=prometheus.yml", "--storage.tsdb.path=series"]
        self.addCleanup(self.enterContext(subprocess.Popen(command, cwd=directory)).kill)
        return f"http://{address}"


def run_query(url, query):
    """Returns the values of an instant query that are numbers."""
    form = urllib.parse.urlencode({"query": query})
    with urllib.request.urlopen(f"{url}/api/v1/query?{form}") as response:
        return [row for row in json.load(response)["data"]["result"] if row["value"][1] != "NaN"]
