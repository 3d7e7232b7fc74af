"""Records what HTTP clients of one topic send and receive, and checks it against the promises."""

import collections
import itertools
import json
import math
import random
import threading
import time
from dataclasses import dataclass

from cluster import log_step, wait_until

KEY_COUNT = 64
BATCH_RECORD_COUNT = 20
TRANSIENT_CODES = {"NO_RESPONSE", "TIMEOUT", "KEY_UNAVAILABLE", "OVERLOADED"}


@dataclass
class Batch:
    """One request. Its keys are distinct, and each value is unique in the topic."""

    producer_id: str
    first_sequence: int
    records: list
    sent_time: float
    acknowledged_time: float = math.inf
    last_response_time: float = 0


def group_by_key(records):
    values_by_key = collections.defaultdict(list)
    for key, value in records:
        values_by_key[key].append(value)
    return values_by_key


class Reader:
    """Resumes from its last cursor in each poll."""

    def __init__(self, topic):
        self.topic = topic
        self.start = "from=earliest"
        self.records = []
        self.loss_count = 0

    def poll_records(self, options="untilEnd"):
        """Returns whether the reader is at the end."""
        while True:
            status, body = self.topic.send_request("GET", f"/records?{self.start}&{options}")
            if status == 200:
                self.records += [(record["key"], record["value"]) for record in body["records"]]
                self.start = "cursor=" + body["cursor"]
                return body.get("atEnd")
            if body.get("code") != "DATA_LOST":
                return False
            log_step(f"{self.topic.name}: DATA_LOST after {len(self.records)} records")
            self.loss_count += 1
            self.start = "cursor=" + body["resumeCursor"]

    def read_to_end(self):
        wait_until(f"{self.topic.name}: a reader is at the end", self.poll_records)
        return self


class Topic:
    def __init__(self, cluster, name, range_count=4, broker=None):
        self.cluster, self.name = cluster, name
        self.batches, self.readers, self.threads = [], [], []
        self.errors_by_code = {}
        self.stopped = threading.Event()
        self.sequences = collections.defaultdict(lambda: itertools.count(0, BATCH_RECORD_COUNT))
        broker = broker or cluster.list_running_brokers()[0]
        status, body = broker.send_request(
            "POST", "/v1/topics", {"name": name, "ranges": range_count}, timeout_seconds=40
        )
        assert status in (200, 201), f"cannot create {name}: {body}"
        self.id = body["id"]
        cluster.topics.append(self)

    def send_request(self, method, path, body=None, broker=None):
        broker = broker or random.choice(self.cluster.list_running_brokers())
        status, response = broker.send_request(method, f"/v1/topics/{self.name}{path}", body)
        if status != 200 and response.get("code") not in TRANSIENT_CODES | {"DATA_LOST"}:
            self.errors_by_code[response.get("code")] = (time.strftime("%T"), broker.id, response)
        return status, response

    def create_batch(self, producer_id="main"):
        first_sequence = next(self.sequences[producer_id])
        keys = random.sample(range(KEY_COUNT), BATCH_RECORD_COUNT)
        records = [
            (f"key-{key}", f"{self.id}/{producer_id}/{sequence}.")
            for sequence, key in enumerate(keys, first_sequence)
        ]
        batch = Batch(producer_id, first_sequence, records, time.monotonic())
        self.batches.append(batch)
        return batch

    def send_batch(self, batch, broker=None):
        """Returns the response if every record was acknowledged, and otherwise None."""
        status, body = self.send_request(
            "POST",
            f"/records?producerId={batch.producer_id}&firstSequence={batch.first_sequence}",
            "\n".join(json.dumps({"key": key, "value": value}) for key, value in batch.records),
            broker,
        )
        batch.last_response_time = time.monotonic()
        if status != 200:
            return None
        batch.acknowledged_time = min(batch.acknowledged_time, time.monotonic())
        return body

    def store_batch(self, batch):
        return self.send_batch(batch) or wait_until(
            f"{self.name}: a batch is stored", lambda: self.send_batch(batch)
        )

    def produce_records(self, record_count=1000):
        for _ in range(record_count // BATCH_RECORD_COUNT):
            self.store_batch(self.create_batch())
        log_step(f"{self.name}: produced {record_count} records")

    def add_reader(self):
        self.readers.append(Reader(self))
        return self.readers[-1]

    def start_load(self):
        """Starts a producer that also repeats old batches, and a reader."""
        producer_id = f"load-{len(self.threads)}"
        batches = [self.create_batch(producer_id)]
        reader = self.add_reader()

        def send_next_batch():
            if self.send_batch(batches[-1]):
                self.send_batch(random.choice(batches))
                batches.append(self.create_batch(producer_id))

        self.repeat_task(send_next_batch, 0.1)
        self.repeat_task(lambda: reader.poll_records("timeout=1s"), 0.2)

    def start_range_changes(self, interval_seconds=1, count=1):
        self.repeat_task(
            lambda: random.choice(self.cluster.list_running_brokers()).send_request(
                "POST",
                f"/v1/topics/{self.name}/{random.choice(['split', 'merge', 'handoff'])}",
                {"count": count},
            ),
            interval_seconds,
        )

    def repeat_task(self, task, interval_seconds):
        def run_loop():
            while not self.stopped.wait(interval_seconds):
                task()

        self.threads.append(threading.Thread(target=run_loop, daemon=True))
        self.threads[-1].start()

    def stop_load(self):
        self.stopped.set()
        for thread in self.threads:
            thread.join()

    def list_missing_records(self, reader, before_time=math.inf):
        received = set(reader.records)
        return [
            record
            for batch in self.batches
            if batch.acknowledged_time < before_time
            for record in batch.records
            if record not in received
        ]

    def probe_answers(self, duration_seconds):
        """Sends and reads. Both may fail, but no read may end without an acknowledged record."""
        deadline = time.monotonic() + duration_seconds
        counts = collections.Counter()
        while (start_time := time.monotonic()) < deadline:
            counts["sends"] += bool(self.send_batch(self.create_batch()))
            reader = self.add_reader()
            if any(reader.poll_records() for _ in range(2)):
                counts["reads"] += 1
                missing = self.list_missing_records(reader, start_time)
                assert reader.loss_count or not missing, f"END_TOO_EARLY: {len(missing)} records"
            time.sleep(1)
        log_step(f"{self.name}: successful probes in {duration_seconds} s: {dict(counts)}")

    def check_history(self):
        loss_time = self.cluster.loss_accepted_time
        is_loss_accepted = loss_time < math.inf
        self.stop_load()
        self.produce_records(200)
        final = Reader(self).read_to_end()
        missing = self.list_missing_records(final)
        log_step(
            f"{self.name}: RESULT {len(final.records)} records, {len(missing)} missing,"
            f" {final.loss_count} DATA_LOST"
        )
        assert is_loss_accepted or not final.loss_count, "DATA_LOST without --accept-data-loss"
        assert final.loss_count or not missing, f"LOST: {len(missing)} records, {missing[:3]}"
        stored = set(final.records)
        assert len(stored) == len(final.records), "DUPLICATED"
        # A retry stores a lost record at a new position.
        unmoved = stored.difference(
            *(
                batch.records
                for batch in self.batches
                if final.loss_count and batch.sent_time < loss_time < batch.last_response_time
            )
        )
        expected = [record for record in final.records if record in unmoved]
        self.check_order(expected)
        for reader in self.readers:
            reader.read_to_end()
            assert is_loss_accepted or not reader.loss_count, "a reader got DATA_LOST"
            assert reader.loss_count or not self.list_missing_records(reader), "GAP"
            surviving = [
                record for record in reader.records if record in unmoved or not final.loss_count
            ]
            assert group_by_key(surviving) == group_by_key(
                expected
            ), f"READERS_DISAGREE: {len(surviving)} and {len(expected)} records"
        self.check_retries(stored)
        assert not self.errors_by_code, f"UNEXPECTED_ERROR: {self.errors_by_code}"

    def check_order(self, records):
        batches_by_record = {record: batch for batch in self.batches for record in batch.records}
        assert batches_by_record.keys() >= set(records), "NEVER_SENT"
        latest_sent_times = collections.defaultdict(float)
        for key, value in records:
            batch = batches_by_record[key, value]
            assert batch.acknowledged_time > latest_sent_times[key], f"ACKNOWLEDGED_ORDER: {value}"
            latest_sent_times[key] = max(latest_sent_times[key], batch.sent_time)

    def check_retries(self, stored):
        """Repeats every incomplete batch and some others, and then reads with `consume`."""
        for index, batch in enumerate(self.batches):
            if index % 10 == 0 or not stored.issuperset(batch.records):
                self.store_batch(batch)
        output = self.cluster.run_command("consume", self.name, "--until-end").stdout
        actual = collections.Counter(json.loads(line)["value"] for line in output.splitlines())
        expected = collections.Counter(
            value for batch in self.batches for _, value in batch.records
        )
        assert actual == expected, (
            f"{self.name}: after retries, {(expected - actual).total()} records are missing and"
            f" {(actual - expected).total()} are duplicated"
        )


def create_placed_topic(cluster, name, *replicas):
    """Returns a topic with one range, which the first of replicas leads."""
    topic = Topic(cluster, name, range_count=1)
    assert topic.send_request("PATCH", "", {"autoscale": False})[0] == 200
    topic.produce_records(100)
    broker_ids = ",".join(str(broker.id) for broker in replicas)
    assert cluster.run_command("topic", "handoff", name, "--to", broker_ids).returncode == 0
    topic.produce_records(100)
    return topic
