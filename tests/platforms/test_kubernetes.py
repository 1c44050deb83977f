"""Checks the manifests and the systemd unit, and runs the manifests' pods as local processes."""

import contextlib
import os
import re
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path

import kubernetes_validate
import yaml

REPOSITORY = Path(__file__).parents[2]
MANIFEST = (REPOSITORY / "deploy/kubernetes.yaml").read_text()
POD_DOMAIN = ".epochkv-nodes.epochkv.svc.cluster.local"
EPOCHKV = os.environ["EPOCHKV"]


def test_manifests_match_the_schemas():
    resources = list(yaml.safe_load_all(MANIFEST))
    assert len(resources) == 5
    for resource in resources:
        kubernetes_validate.validate(resource, "1.31", strict=True)


def test_controller_deletes_no_pod_for_an_update():
    resources = {resource["kind"]: resource for resource in yaml.safe_load_all(MANIFEST)}
    assert resources["StatefulSet"]["spec"].get("updateStrategy") == {"type": "OnDelete"}


def test_unit_can_write_the_directories_of_the_manual():
    unit = (REPOSITORY / "deploy/epochkv.service").read_text()
    manual = (REPOSITORY / "docs/operate/deploy.md").read_text()

    def list_values(name, text):
        return " ".join(re.findall(rf"^{name}=(.*)", text, re.MULTILINE)).split()

    writable_paths = {f"/var/lib/{name}" for name in list_values("StateDirectory", unit)}
    writable_paths |= {f"/run/{name}" for name in list_values("RuntimeDirectory", unit)}
    writable_paths |= set(list_values("ReadWritePaths", manual)) & set(
        list_values("RequiresMountsFor", manual)
    )
    pattern = r'^(?:data|marker)_directory ?= ?"?(/[\w/-]+)'
    paths = set(re.findall(pattern, manual, re.IGNORECASE | re.MULTILINE))
    assert len(paths) == 3
    assert paths <= writable_paths


class Pod:
    """A process with the container's arguments and variables, on a loopback address of its own."""

    def __init__(self, directory, ordinal):
        self.address = f"127.77.0.{ordinal}"
        root = directory / str(ordinal)
        text = MANIFEST.replace("$(POD_NAME)", f"epochkv-{ordinal}")
        text = re.sub(rf"epochkv-(\d+){POD_DOMAIN}", r"127.77.0.\1", text)
        text = text.replace("0.0.0.0", self.address).replace("/var/lib", str(root))
        text = text.replace("/etc/epochkv/config", str(root)).replace(
            "/etc/epochkv", str(directory)
        )
        resources = {resource["kind"]: resource for resource in yaml.safe_load_all(text)}
        (self.container,) = resources["StatefulSet"]["spec"]["template"]["spec"]["containers"]
        for mount in self.container["volumeMounts"]:
            Path(mount["mountPath"]).mkdir(parents=True, exist_ok=True)
        (root / "node.toml").write_text(resources["ConfigMap"]["data"]["node.toml"])
        fields = {
            "metadata.name": f"epochkv-{ordinal}",
            "metadata.labels['apps.kubernetes.io/pod-index']": str(ordinal),
        }
        self.variables = {
            entry["name"]: entry.get("value") or fields[entry["valueFrom"]["fieldRef"]["fieldPath"]]
            for entry in self.container["env"]
        }
        self.tls = ssl.create_default_context(cafile=directory / "credentials/ca.pem")
        self.start()

    def start(self):
        self.process = subprocess.Popen([EPOCHKV, *self.container["args"]], env=self.variables)

    def stop(self):
        self.process.terminate()
        assert self.process.wait(30) == 0

    def run_probe(self, name):
        probe = self.container[name]["httpGet"]
        ports = {port["name"]: port["containerPort"] for port in self.container["ports"]}
        url = f"{probe['scheme']}://{self.address}:{ports[probe['port']]}{probe['path']}"
        handlers = [urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls)]
        try:
            return urllib.request.build_opener(*handlers).open(url, timeout=5).status == 200
        except OSError:
            return False

    def wait_for_probe(self, name):
        deadline = time.monotonic() + 60
        while not self.run_probe(name):
            assert self.process.poll() is None, f"{self.address} has exited"
            assert time.monotonic() < deadline, f"{name} of {self.address} fails"
            time.sleep(0.1)


def test_pods_form_a_cluster_and_keep_its_data_through_an_update(tmp_path):
    ordinals, credentials = range(101, 106), tmp_path / "credentials"
    addresses = [f"127.77.0.{ordinal}" for ordinal in ordinals]
    names = ",".join(["epochkv", "*" + POD_DOMAIN, *addresses])
    subprocess.run([EPOCHKV, "certs", "--output-dir", credentials, names], check=True)

    def run_command(*arguments):
        options = ["--endpoints", ",".join(f"{address}:7000" for address in addresses)]
        options += ["--ca-file", credentials / "ca.pem"]
        options += ["--token-file", credentials / "admin.token"]
        return subprocess.check_output([EPOCHKV, *options, *arguments], text=True)

    with contextlib.ExitStack() as stack:
        pods = []
        for ordinal in ordinals:
            pods.append(Pod(tmp_path, ordinal))
            stack.callback(pods[-1].stop)
        for pod in pods:
            pod.wait_for_probe("livenessProbe")
            assert not pod.run_probe("readinessProbe")
        run_command("cluster", "init")
        for count, pod in enumerate(pods, start=1):
            run_command("add", "counter", "1")
            run_command("cluster", "can-stop", str(ordinals[count - 1]), "--wait", "1m")
            pod.stop()
            pod.start()
            pod.wait_for_probe("readinessProbe")
            assert run_command("get", "counter").split()[0] == str(count)
