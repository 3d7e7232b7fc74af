"""Runs programs and waits for conditions, for the deployment tests."""

import subprocess
import time
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
RANGELOG = PROJECT_DIRECTORY / "bin/rangelog"
TIMEOUT_SECONDS = 240


def run_command(*command, **options):
    """Returns the output of a command that must succeed."""
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, **options
    )
    assert result.returncode == 0, f"{command} failed:\n{result.stdout[-4000:]}{result.stderr}"
    return result.stdout.strip()


def wait_until(condition, description):
    """Repeats condition while it returns a false value or raises OSError."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    last_error = None
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except OSError as error:
            last_error = error
        time.sleep(0.2)
    raise AssertionError(f"timed out waiting for {description}; last error: {last_error}")
