"""Runs callbacks at the normal end of a process, while its daemon threads still run."""

import atexit
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from types import ModuleType

from rangelog._process import ProcessLocal


# An atexit handler that imports this module is too late to register another.
_has_run_callbacks = not threading.main_thread().is_alive() and (
    threading.current_thread() is threading.main_thread()
)


def is_process_exiting() -> bool:
    """Returns whether the exit callbacks may not run after the caller's next step."""
    util = sys.modules.get("multiprocessing.util")
    # In the parent, multiprocessing exits in a handler of its own, before that of this module.
    is_child_exiting = (
        util is not None and util.is_exiting() and util.process.parent_process() is not None
    )
    return _has_run_callbacks or is_child_exiting


def run_before_exit(callback: Callable[[], None]) -> bool:
    """Keeps an exiting process alive until `callback` has returned, unless a daemon calls this.

    Returns whether it has started a thread for that.
    """
    thread = threading.current_thread()
    # The process waits for this thread, and so for one that it starts.
    if thread is not threading.main_thread() and not thread.daemon:
        with suppress(RuntimeError):
            threading.Thread(target=callback, name="rangelog-exit").start()
            return True
    callback()
    return False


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
