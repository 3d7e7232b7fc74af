"""Sends the values 0, 1, 2 and so on to 50 keys with an idempotent producer, and prints "VALUE OUTCOME" for each."""
import asyncio
import json
import logging
import random
import ssl
import sys
import time

client_name, bootstrap, topic = sys.argv[1:4]
duration_seconds, records_per_second = map(float, sys.argv[4:6])
settings = {
    "bootstrap_servers": bootstrap.split(","),
    "enable_idempotence": True,
    **json.loads(sys.argv[6]),
}
logging.basicConfig(level=logging.WARNING, format="%(asctime)s %(message)s")


def generate_records():
    """Yields each value, its key, and the delay before its send."""
    start_time, value = time.monotonic(), 0
    while time.monotonic() < start_time + duration_seconds:
        yield value, f"parcel-{random.randrange(50)}".encode(), max(
            0, start_time + value / records_per_second - time.monotonic()
        )
        value += 1


def print_outcome(value, error):
    sys.stdout.write(f"{value} {type(error).__name__ if error else 'acknowledged'}\n")


def run_kafka_python():
    from kafka import KafkaProducer

    producer = KafkaProducer(**settings)
    for value, key, delay_seconds in generate_records():
        time.sleep(delay_seconds)
        try:
            future = producer.send(topic, key=key, value=str(value).encode())
            future.add_callback(lambda _, value=value: print_outcome(value, None)).add_errback(
                print_outcome, value
            )
        except Exception as error:
            print_outcome(value, error)
    producer.flush(90)


async def run_aiokafka():
    from aiokafka import AIOKafkaProducer

    if "ssl_cafile" in settings:
        settings["ssl_context"] = ssl.create_default_context(cafile=settings.pop("ssl_cafile"))
    producer = AIOKafkaProducer(**settings)
    await producer.start()
    for value, key, delay_seconds in generate_records():
        await asyncio.sleep(delay_seconds)
        try:
            future = await producer.send(topic, key=key, value=str(value).encode())
            future.add_done_callback(
                lambda result, value=value: print_outcome(value, result.exception())
            )
        except Exception as error:
            print_outcome(value, error)
    await asyncio.wait_for(producer.stop(), 90)


run_kafka_python() if client_name == "kafka-python" else asyncio.run(run_aiokafka())
