"""Acts as the commands `rangelog produce` and `rangelog consume --group`, for test_outages.py.

Usage: line_client.py produce|consume URLS TOPIC
"""

import json
import os
import sys

import rangelog

if __name__ == "__main__":
    role, urls, topic = sys.argv[1:]
    token, ca_file = os.environ["RANGELOG_TOKEN"], os.environ["RANGELOG_TLS_CA"]
    with rangelog.Client(urls, token=token, ca_file=ca_file, retry_timeout=120) as client:
        if role == "produce":
            producer = client.create_producer(topic)
            for fields in map(json.loads, sys.stdin):
                producer.send(fields["key"], fields["value"])
        else:
            worker = client.join_group(topic, "workers")
            for batch in worker:
                for record in batch.records:
                    print(json.dumps({"value": record.value.decode()}), flush=True)
                worker.commit(batch)
