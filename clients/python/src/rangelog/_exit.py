"""Runs callbacks at the normal end of a process, while its daemon threads still run."""

import atexit
import sys
from collections.abc import Callable
from types import ModuleType

from rangelog._process import ProcessLocal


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
    for callback in list(get_exit_callbacks()):
        callback()


get_exit_callbacks = ProcessLocal(_create_callback_set).get_value
atexit.register(_run_callbacks)
