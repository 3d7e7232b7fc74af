"""The built package."""

import subprocess
import sys
import unittest

from servers import CLIENTS_DIRECTORY, create_temporary_directory

PACKAGE_DIRECTORY = CLIENTS_DIRECTORY / "python"


class PackageTest(unittest.TestCase):
    def test_wheel_installs_outside_the_checkout(self) -> None:
        self.assert_installs(str(PACKAGE_DIRECTORY))

    def test_package_installs_from_a_git_url(self) -> None:
        self.assert_installs(f"git+{CLIENTS_DIRECTORY.parent.as_uri()}#subdirectory=clients/python")

    def assert_installs(self, package: str) -> None:
        directory = create_temporary_directory()
        pip_options = ["--quiet", "--no-index", "--no-deps", "--no-build-isolation"]
        install = ["-m", "pip", "install", *pip_options, "--target=.", package]
        subprocess.run([sys.executable, *install], cwd=directory, check=True)

        script = "import rangelog.postgres; print(rangelog.__file__)"
        output = subprocess.check_output([sys.executable, "-E", "-c", script], cwd=directory)
        self.assertEqual(output.decode().strip(), str(directory / "rangelog/__init__.py"))
        self.assertTrue((directory / "rangelog/py.typed").exists())
