"""Nodes as pods under `callkernel init`: each has its own loopback address and /dev/shm, and DNS lists them. A deleted pod's address drops packets."""
import collections, contextlib, http.client, itertools, os, random, shutil, signal, ssl, subprocess, threading, time

from harness.build import build_cli, build_program, get_executable_path
from harness.cli import create_certificate_authority, create_certificates, run_cli_with_tls, wait_for_stable_status
from harness.directory import get_service_name, require_init, write_json
from harness.dns import start_dns_server
from harness.http_client import post_json
from harness.network import set_address_blocked
from harness.polling import set_default_interval, wait_until
from harness.processes import bind_directories, start_process, start_thread
from harness.services import list_sources

TLS_CONTEXT = ssl._create_unverified_context()  # As a kubelet's probe.
pods, dns_records = {}, collections.defaultdict(set)
confirmed_nonces, attempted_keys, load_errors = collections.defaultdict(set), set(), collections.Counter()
address_counter, key_counter, load_stop_event = itertools.count(), itertools.count(), threading.Event()


def set_up_case(old_revision=None):
    """Builds the node and the CLI against the checkout, and against old_revision."""
    set_default_interval(0.1)
    for revision in {None, old_revision}:
        build_program(list_sources("pods", "main.go"), get_executable_path("service", revision), revision)
        build_cli(revision)
    start_dns_server(lambda service, _: sorted(dns_records[service]))
    create_certificate_authority()
    for service in ("payments", "booking"):
        create_certificates("service", service)
    require_init()

def write_directory(services, instances=(), path="directory.json"):
    write_json(path, {"services": services, **({"instances": list(instances)} if instances else {})})

def build_dns_service(name, instance_count, **fields):
    return {"name": name, "instances": instance_count, "keyed": True, "dns": f"{name}.test.:7000", "admin_port": 7100, **fields}

def init_service(service):
    result = run_cli_with_tls("init", service)
    assert result.returncode == 0, result.stdout

def wait_until_healthy(timeout=60):
    return wait_for_stable_status(run_cli_with_tls, timeout, 0.5, 0.5)

def allocate_address():
    index = next(address_counter)
    return f"127.1.{index // 250}.{1 + index % 250}"


class Pod:
    def __init__(self, name, address=None, revision=None):
        self.name, self.service, self.address, self.revision = name, get_service_name(name), address or allocate_address(), revision
        self.shm_directory = f"/dev/shm/{name}-{time.monotonic_ns()}"
        os.mkdir(self.shm_directory)
        set_address_blocked(self.address, False)
        self.start_process()
        pods[name] = self
        dns_records[self.service].add(self.address)

    def start_process(self):
        command = [get_executable_path("service", self.revision), "-name", self.name, "-service", self.service, "-address", self.address]
        self.process = start_process(self.name, bind_directories(command, {"/dev/shm": self.shm_directory}))

    def wait_until_started(self, timeout=60):
        assert wait_until(lambda: self.process.poll() is not None or self.get_value("ping"), timeout, 0.03) and self.process.poll() is None, f"{self.name} did not start"
        return self

    def stop_process(self, signal_number=signal.SIGTERM, timeout=330):
        """Returns the exit code. The process is killed after timeout seconds."""
        self.process.send_signal(signal_number)
        with contextlib.suppress(subprocess.TimeoutExpired):
            return self.process.wait(timeout)
        self.process.kill()
        return self.process.wait()

    def delete(self, signal_number=signal.SIGTERM, timeout=330):
        """DNS lists the pod until it has exited, as with publishNotReadyAddresses. Its data directory is kept."""
        exit_code = self.stop_process(signal_number, timeout)
        dns_records[self.service].discard(self.address)
        set_address_blocked(self.address, True)
        shutil.rmtree(self.shm_directory)
        del pods[self.name]
        return exit_code

    def is_ready(self):
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(http.client.HTTPSConnection(self.address, 7100, timeout=3, context=TLS_CONTEXT)) as connection:
            connection.request("GET", "/readyz")
            return connection.getresponse().status == 200
        return False

    def send_command(self, operation, keys=("",), timeout=5, **fields):
        """Returns one result per key, which has "value", has "error", or is empty if the node did not respond."""
        command = {"Operation": operation, "Keys": list(keys), "TimeoutMs": int(timeout * 1000), **fields}
        replies = post_json(f"{self.address}:7200", "/", command, timeout + 2)
        return replies if isinstance(replies, list) else [{} for _ in keys]

    def get_value(self, operation, key="", timeout=5, **fields):
        return self.send_command(operation, [key], timeout, **fields)[0].get("value")


def list_pods(service=""):
    return [pod for name, pod in sorted(pods.copy().items()) if name.startswith(service)]

def create_pods(names, **options):
    return [pod.wait_until_started() for pod in [Pod(name, **options) for name in names]]

def delete_pods(names, **options):
    """Deletes the pods concurrently, and returns their exit codes by name."""
    exit_codes = {}
    [thread.join() for thread in [start_thread(lambda name: exit_codes.update({name: pods[name].delete(**options)}), name) for name in names]]
    return exit_codes

def wait_until_ready(service="", timeout=60):
    return wait_until(lambda: all(pod.is_ready() for pod in list_pods(service)), timeout, 0.3)

def create_keys(key_count):
    return [f"key-{next(key_counter)}" for _ in range(key_count)]

def submit_charges(pod, keys, timeout=5, operation="submit", **fields):
    """Records each confirmed commit, and returns the number of confirmed keys."""
    attempted_keys.update(keys)
    results = pod.send_command(operation, keys, timeout, **fields)
    for key, result in zip(keys, results):
        if "value" in result:
            confirmed_nonces[key].add(result["value"])
        else:
            load_errors[result.get("error", "no response")[:90]] += 1
    return sum("value" in result for result in results)

def generate_load(service):
    while not load_stop_event.wait(0.1):
        if candidates := list_pods(service):
            submit_charges(random.choice(candidates), create_keys(4), timeout=1)

def select_values(service, statement, timeout=10):
    return {instance: value for pod in list_pods(service) for instance, value in (pod.get_value("select", statement, timeout) or {}).items()}

def check_charges(instance_count):
    """Returns the numbers of instances that run nowhere, of lost confirmed charges and of duplicate charges."""
    scans, confirmed = {}, {key: set(nonces) for key, nonces in confirmed_nonces.copy().items()}
    wait_until(lambda: scans.update(select_values("payments", "SELECT json_group_array(json_array(key, nonce)) FROM charges")) or len(scans) == instance_count, 15)
    stored = collections.defaultdict(list)
    for key, nonce in itertools.chain(*scans.values()):
        stored[key].append(nonce)
    return {"unavailable_instances": instance_count - len(scans), "lost": sum(not nonces <= set(stored[key]) for key, nonces in confirmed.items()),
            "duplicated": sum(len(nonces) > 1 for nonces in stored.values())}

def print_diagnostics():
    print(run_cli_with_tls("status").stdout)
    for pod in list_pods():
        print(pod.name, pod.address, "exit_code", pod.process.poll(), pod.send_command("ready")[0])
