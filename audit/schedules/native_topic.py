"""A topic with pipelined automatic producers and consumers of the Java client."""

import collections
import json
import subprocess

from cluster import RANGELOG, log_step, wait_until
from topic import Topic, group_by_key


def parse_records(text):
    return [
        (record["key"], record["value"].strip()) for record in map(json.loads, text.splitlines())
    ]


class NativeTopic(Topic):
    """A send may fail only with allowed_codes."""

    def __init__(self, cluster, name, range_count=8, allowed_codes=()):
        super().__init__(cluster, name, range_count)
        self.allowed_codes = {"OK", *allowed_codes}
        self.outcomes_path = cluster.directory / f"{name}.outcomes"
        self.tail_path = cluster.directory / f"{name}.tail"
        self.replayed_records = []
        self.producers = []

    def start_load(self, records_per_second=500, padding_bytes=0, records_per_producer=500):
        self.start_producers(records_per_second, padding_bytes, records_per_producer)
        self.start_client(
            self.tail_path,
            RANGELOG,
            "consume",
            self.name,
            "--bootstrap",
            self.cluster.get_bootstrap(),
        )
        wait_until(f"{self.name}: the clients run", lambda: self.tail_path.stat().st_size)

    def start_producers(self, records_per_second, padding_bytes, records_per_producer):
        command = self.cluster.list_running_brokers()[0].get_java_command("PipelinedProducers.java")
        self.producers.append(
            self.start_client(
                self.outcomes_path,
                *command,
                self.cluster.get_bootstrap(),
                self.name,
                records_per_second,
                padding_bytes,
                records_per_producer,
                len(self.producers) * 10**9,
            )
        )

    def start_client(self, output_path, *command):
        with output_path.open("a") as output_file:
            process = subprocess.Popen(map(str, command), stdin=subprocess.PIPE, stdout=output_file)
        self.cluster.client_processes.append(process)
        return process

    def consume_records(self, *options):
        result = self.cluster.run_command("consume", self.name, "--until-end", *options)
        assert result.returncode == 0, f"UNEXPECTED_ERROR: {result.stderr}"
        return parse_records(result.stdout)

    def replay_records(self, *options):
        """Continues from the cursor of the previous call, in a new process."""
        self.replayed_records += self.consume_records(
            "--cursor-file", self.cluster.directory / f"{self.name}.cursor", *options
        )

    def count_codes(self):
        return collections.Counter(
            line.rpartition(" ")[2] for line in self.outcomes_path.read_text().splitlines()
        )

    def check_history(self):
        self.stop_load()
        for producer in self.producers:
            producer.communicate(timeout=120)
            assert producer.returncode == 0, f"a producer exited with {producer.returncode}"
        records = self.consume_records()
        code_counts = self.count_codes()
        log_step(
            f"{self.name}: RESULT {len(records)} records, {dict(code_counts)},"
            f" {self.send_request('GET', '')[1]}"
        )
        self.check_outcomes(records)
        wait_until(
            "the tail consumer is at the end",
            lambda: self.tail_path.read_bytes().count(b"\n") >= len(records),
        )
        self.replay_records("--max-records", len(records) // 3)
        self.replay_records()
        for actual in (parse_records(self.tail_path.read_text()), self.replayed_records):
            assert group_by_key(actual) == group_by_key(
                records
            ), f"READERS_DISAGREE: {len(actual)} and {len(records)} records"
        assert code_counts.keys() <= self.allowed_codes, f"UNEXPECTED_ERROR: {code_counts}"
        self.tail_path.unlink()

    def check_outcomes(self, records):
        outcomes = dict(line.split()[:2] for line in self.outcomes_path.read_text().splitlines())
        stored = {value for _, value in records}
        assert len(stored) == len(records), f"DUPLICATED: {len(records) - len(stored)} records"
        missing = [
            value
            for value, outcome in outcomes.items()
            if outcome == "ACKNOWLEDGED" and value not in stored
        ]
        assert not missing, f"LOST: {len(missing)} records, {missing[:3]}"
        last_sequences = {}
        for key, value in records:
            assert value in outcomes, f"NEVER_SENT: {value}"
            assert outcomes[value] != "NOT_STORED", f"STORED_AFTER_REFUSAL: {value}"
            if outcomes[value] == "ACKNOWLEDGED":
                producer, sequence = map(int, value.split("/"))
                assert last_sequences.get((key, producer), -1) < sequence, f"SEND_ORDER: {value}"
                last_sequences[key, producer] = sequence
