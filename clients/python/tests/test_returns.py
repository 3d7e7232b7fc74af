"""A client returns to its first broker once that is ready again."""

import time
import unittest
from typing import Any
from unittest import mock

import httpx
from servers import wait_until

from rangelog._returns import PROBE_INTERVAL, ReturnSchedule
from rangelog._transport import Transport


class ReturnTest(unittest.TestCase):
    def test_client_returns_once_its_first_broker_is_ready(self) -> None:
        first_status_codes = [503]
        probe_status_codes = []

        def answer_request(http: httpx.Client, method: str, url: str, **options: Any) -> Any:
            is_first = url.startswith("http://first")
            status_code = first_status_codes[-1] if is_first else 200
            if url.endswith("/readyz"):
                probe_status_codes.append(status_code)
            fields = {"isFirst": is_first, "code": "UNAVAILABLE", "message": "stopped"}
            return httpx.Response(status_code, json=fields)

        self.enterContext(mock.patch.object(httpx.Client, "request", answer_request))
        self.enterContext(mock.patch("rangelog._returns.PROBE_INTERVAL", 0.01))
        with mock.patch("random.sample", lambda urls, count: urls):
            transport = Transport(["http://first", "http://second"], None, None, 5, False, None)
        self.addCleanup(transport.close)

        while len(probe_status_codes) < 3:
            self.assertFalse(transport.send_to_any_broker("GET", "/topics")["isFirst"])
            time.sleep(0.01)
        first_status_codes.append(200)

        wait_until("the return", lambda: transport.send_to_any_broker("GET", "/topics")["isFirst"])

    def test_interval_doubles_after_a_relapse(self) -> None:
        schedule = ReturnSchedule()
        schedule.record_return(0)

        self.assertFalse(schedule.is_probe_due(has_failed_over=True, now=1))
        self.assertFalse(schedule.is_probe_due(has_failed_over=True, now=2 * PROBE_INTERVAL))
        self.assertTrue(schedule.is_probe_due(has_failed_over=True, now=2 * PROBE_INTERVAL + 1))
