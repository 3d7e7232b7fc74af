"""Runs callbacks at the normal end of a process, while its daemon threads still run."""

import atexit
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from types import ModuleType

from rangelog._process import ProcessLocal


_has_run_callbacks = False


def is_process_exiting() -> bool:
    """Returns whether the exit callbacks may not run after the caller's next step."""
    util = sys.modules.get("multiprocessing.util")
    thread = threading.current_thread()
    # The last condition holds in an atexit handler that has only just imported this module.
    return (
        _has_run_callbacks
        or (util is not None and util.is_exiting())
        or (thread is threading.main_thread() and not thread.is_alive())
    )


def run_before_exit(callback: Callable[[], None]) -> None:
    """Keeps an exiting process alive until `callback` has returned."""
    thread = threading.current_thread()
    # The process waits for this thread, and so for one that it starts.
    if thread is not threading.main_thread() and not thread.daemon:
        with suppress(RuntimeError):
            threading.Thread(target=callback, name="rangelog-exit").start()
            return
    callback()


def _create_callback_set() -> set[Callable[[], None]]:
    # A child of multiprocessing ends with os._exit, which skips the functions of atexit.
    if util := sys.modules.get("multiprocessing.util"):
        _add_finalizer(util)
        # A child clears its finalizers just before it calls its target, and then runs these hooks.
        util.register_after_fork(util, _add_finalizer)
    return set()


def _add_finalizer(util: ModuleType) -> None:
    util.Finalize(None, _run_callbacks, exitpriority=0)


def _run_callbacks() -> None:
    global _has_run_callbacks
    _has_run_callbacks = True
    for callback in list(get_exit_callbacks()):
        get_exit_callbacks().discard(callback)
        callback()


get_exit_callbacks = ProcessLocal(_create_callback_set).get_value
atexit.register(_run_callbacks)
