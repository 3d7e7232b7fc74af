"""Runs callbacks at the normal end of a process, while its daemon threads still run.

They run in an atexit handler, and again after all atexit handlers.
"""

import atexit
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from types import ModuleType

from rangelog._process import ProcessLocal

_has_run_callbacks = False


class _FinalRun:
    """CPython releases the arguments of its atexit handlers after the last handler has returned,
    and before it stops the daemon threads. That includes a handler that another has registered."""

    def __del__(self) -> None:
        _call_callbacks()


def is_process_exiting() -> bool:
    return _has_run_callbacks or is_child_exiting()


def is_child_exiting() -> bool:
    """Returns whether this is a child of multiprocessing whose callbacks may not run again."""
    util = sys.modules.get("multiprocessing.util")
    return util is not None and util.is_exiting() and util.process.parent_process() is not None


def run_before_exit(callback: Callable[[], None]) -> bool:
    """Keeps an exiting child alive until `callback` has returned, unless a daemon calls this.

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
    util.Finalize(None, _call_callbacks, exitpriority=0)


def _run_exit_handler() -> None:
    global _has_run_callbacks
    _has_run_callbacks = True
    _call_callbacks()


def _call_callbacks() -> None:
    for callback in list(get_exit_callbacks()):
        callback()


get_exit_callbacks = ProcessLocal(_create_callback_set).get_value
atexit.register(_run_exit_handler)
# A built-in function has no frame, through which a stored traceback would keep its argument alive.
atexit.register(id, _FinalRun())
