"""The return of a client to its first broker, without which a restarted one would stay unused."""

PROBE_INTERVAL = 30.0
_MAX_PROBE_INTERVAL = 1920.0


class ReturnSchedule:
    """The interval doubles while each return soon ends in another failover.

    Concurrent calls can at worst cause an additional probe.
    """

    def __init__(self) -> None:
        self._interval = PROBE_INTERVAL
        self._probe_time: float | None = None
        self._return_time: float | None = None

    def is_probe_due(self, has_failed_over: bool, now: float) -> bool:
        if not has_failed_over:
            return False
        if self._probe_time is None:
            is_relapse = self._return_time is not None and now - self._return_time < self._interval
            self._interval = (
                min(2 * self._interval, _MAX_PROBE_INTERVAL) if is_relapse else PROBE_INTERVAL
            )
        elif now < self._probe_time:
            return False
        is_due = self._probe_time is not None
        self._probe_time = now + self._interval
        return is_due

    def record_return(self, now: float) -> None:
        self._probe_time = None
        self._return_time = now
