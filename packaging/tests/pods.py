"""Runs the pods of a rendered StatefulSet in Linux namespaces, from an image's root file system.

The calling process must have a network namespace and a /run of its own.
"""

import itertools
import os
import re
import shutil
import signal
import ssl
import subprocess
import urllib.request
from pathlib import Path

from commands import run_command, wait_until

BRIDGE_NAME = "pods"
SUBNET = "192.0.2"


class Network:
    """A bridge, and a hosts file in place of the cluster's DNS."""

    def __init__(self, directory):
        self.hosts_file = directory / "hosts"
        self.addresses_by_host = {"localhost": "127.0.0.1"}
        self.host_numbers = itertools.count(2)
        run_command("ip", "link", "add", BRIDGE_NAME, "up", "type", "bridge")
        run_command("ip", "address", "add", f"{SUBNET}.1/24", "dev", BRIDGE_NAME)

    def delete_network(self):
        for number in range(2, next(self.host_numbers)):
            # A deleted pod has neither, and a namespace releases its link only later.
            subprocess.run(["ip", "link", "delete", f"pod{number}"], capture_output=True)
            subprocess.run(["ip", "netns", "delete", f"pod{number}"], capture_output=True)
        run_command("ip", "link", "delete", BRIDGE_NAME)

    def create_namespace(self, host):
        """Returns the name and the address of a new namespace, to which host now resolves."""
        number = next(self.host_numbers)
        name, address = f"pod{number}", f"{SUBNET}.{number}"
        run_command("ip", "netns", "add", name)
        run_command("ip", "link", "add", name, "type", "veth", "peer", "eth0", "netns", name)
        run_command("ip", "link", "set", name, "up", "master", BRIDGE_NAME)
        run_command("ip", "-n", name, "address", "add", f"{address}/24", "dev", "eth0")
        for device in "lo", "eth0":
            run_command("ip", "-n", name, "link", "set", device, "up")
        self.addresses_by_host[host] = address
        self.hosts_file.write_text(
            "".join(f"{value} {key}\n" for key, value in self.addresses_by_host.items())
        )
        return name, address


class Pod:
    """One ordinal of a StatefulSet. Its claims outlive the pod, and its other volumes do not."""

    def __init__(self, stateful_set, index, host, image, network, directory):
        self.spec = stateful_set["spec"]["template"]["spec"]
        self.container = self.spec["containers"][0]
        self.host, self.image, self.network = host, image, network
        self.secrets_directory = directory / "secrets"
        self.directory = directory / f"pod-{index}"
        self.directory.mkdir()
        self.log_file = self.directory / "log"
        self.labels = {
            "apps.kubernetes.io/pod-index": str(index),
            "topology.kubernetes.io/zone": f"zone-{index % 3}",
        }
        self.process = None

    def create_pod(self):
        self.namespace, self.address = self.network.create_namespace(self.host)
        self.start_container()

    def delete_pod(self):
        """Returns the container's exit code."""
        exit_code = self.stop_container(signal.SIGTERM)
        run_command("ip", "netns", "delete", self.namespace)
        for volume in self.spec["volumes"]:
            if "emptyDir" in volume:
                shutil.rmtree(self.directory / volume["name"])
        return exit_code

    def start_container(self):
        environment = self.build_environment()
        arguments = [expand_variables(text, environment) for text in self.container["args"]]
        with self.log_file.open("a") as log:
            self.process = subprocess.Popen(
                self.build_command(*self.image.config["Entrypoint"], *arguments),
                stdout=log,
                stderr=log,
            )

    def stop_container(self, signal_number):
        pid = self.process.pid
        os.kill(int(Path(f"/proc/{pid}/task/{pid}/children").read_text()), signal_number)
        return self.process.wait(self.spec["terminationGracePeriodSeconds"])

    def wait_for_probe(self, name):
        request = self.container[name]["httpGet"]
        ports = {port["name"]: port["containerPort"] for port in self.container["ports"]}
        url = f"{request['scheme']}://{self.address}:{ports[request['port']]}{request['path']}"

        def is_passing():
            assert self.process.poll() is None, self.log_file.read_text()
            # The kubelet does not verify certificates either.
            with urllib.request.urlopen(url, timeout=7, context=ssl._create_unverified_context()):
                return True

        wait_until(is_passing, f"{name} of {self.host}")

    def build_command(self, *arguments):
        """Returns the command line that runs arguments in this pod's container."""
        command = ["ip", "netns", "exec", self.namespace, "bwrap", "--unshare-pid", "--as-pid-1"]
        command += ["--unshare-uts", "--hostname", self.host.split(".")[0], "--clearenv"]
        command += ["--bind", self.image.root, "/", "--proc", "/proc", "--dev", "/dev"]
        command += ["--ro-bind", "/sys", "/sys", "--ro-bind", self.network.hosts_file, "/etc/hosts"]
        command += ["--ro-bind", shutil.which("chroot"), "/chroot"]
        for mount in self.container["volumeMounts"]:
            option = "--ro-bind" if mount.get("readOnly") else "--bind"
            sub_path = expand_variables(mount.get("subPathExpr", ""), self.build_environment())
            source = self.prepare_volume(mount["name"]) / sub_path
            target = Path(mount["mountPath"])
            command += ["--dir", target.parent if sub_path else target, option, source, target]
        for name, value in self.build_environment().items():
            command += ["--setenv", name, value]
        user = "{runAsUser}:{runAsGroup}".format(**self.spec["securityContext"])
        return [*command, "--remount-ro", "/", "/chroot", f"--userspec={user}", "/", *arguments]

    def build_environment(self):
        environment = dict(entry.split("=", 1) for entry in self.image.config["Env"])
        for variable in self.container["env"]:
            if "value" in variable:
                value = expand_variables(variable["value"], environment)
            else:
                field_path = variable["valueFrom"]["fieldRef"]["fieldPath"]
                value = self.labels.get(
                    re.fullmatch(r"metadata.labels\['(.+)']", field_path)[1], ""
                )
            environment[variable["name"]] = value
        return environment

    def prepare_volume(self, name):
        for volume in self.spec["volumes"]:
            if volume["name"] == name and "secret" in volume:
                return self.secrets_directory / volume["secret"]["secretName"]
        directory = self.directory / name
        directory.mkdir(exist_ok=True)
        os.chown(directory, 0, self.spec["securityContext"]["fsGroup"])
        directory.chmod(0o2775)
        return directory


def expand_variables(text, environment):
    return re.sub(r"\$\((\w+)\)", lambda match: environment[match[1]], text)
