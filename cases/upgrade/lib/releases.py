"""Builds earlier releases from the history of the checkout in the working directory."""
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

RELEASE_0_1_0 = "02c387f"
RELEASE_0_2_0 = "d3357f26"
RELEASE_0_4_0 = "cc5502be"


def build_release(commit):
    """Returns the launcher of commit. The first build needs Maven's dependencies, and is cached."""
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "rangelog"
    directory = cache_directory / f"release-{commit}"
    if not directory.is_dir():
        cache_directory.mkdir(parents=True, exist_ok=True)
        staging_directory = Path(tempfile.mkdtemp(prefix=f"release-{commit}.", dir=cache_directory))
        archive = subprocess.check_output(["git", "archive", commit])
        subprocess.run(["tar", "-x", "-C", staging_directory], input=archive, check=True)
        try:
            staging_directory.rename(directory)
        except OSError:
            # A concurrent run has created the directory.
            shutil.rmtree(staging_directory)
    launcher = str(directory / "bin/rangelog")
    subprocess.run([launcher, "--version"], stdout=subprocess.DEVNULL, check=True)
    return launcher
