"""Nodes with mutual TLS, listed or from DNS. Each has its own host: a network namespace and a /dev/shm."""
import os, pathlib, shutil, signal, time

from harness.build import build_cli, build_program
from harness.cli import create_certificate_authority, create_certificates, run_cli_with_tls
from harness.directory import build_host_entry, get_service_name, is_init_required, require_init, write_json
from harness.disks import BLOCK_BYTES
from harness.dns import start_dns_server
from harness.http_client import post_json
from harness.network import Host, partition_hosts
from harness.polling import wait_until
from harness.processes import is_running, read_log, start_process
from harness.services import list_sources
from harness.verdict import IS_CONTROL, log_event, report_verdict, require_condition

CASE_TIMEOUT_SECONDS = 600
LISTED_PAYMENTS = {"name": "payments", "instances": 1}
DNS_PAYMENTS = {**LISTED_PAYMENTS, "dns": "payments.test.:7000", "admin_port": 7100}
SINGLE_BOOKING, SINGLE_PAYMENTS = ({"name": name, "replicas": 1} for name in ("booking", "payments"))
BATCH_MAGIC, MAGIC_OFFSET = b"\xc7LOG", 32  # See internal/replication/log_format.go.
all_nodes = []
dns_records = {}  # Maps a name's first label, or (label, client address), to a list of nodes.


def set_up_case(old_revision=None):
    """Builds bin/service, bin/next-service, which differs only in its build id, and bin/old-service against old_revision."""
    sources = list_sources("tls_nodes", "main.go", "handlers.go")
    build_program(sources)
    build_program(sources, "bin/next-service", linker_flags="-buildid=next-release")
    if old_revision:
        build_program(sources, "bin/old-service", old_revision)
    build_cli()
    create_certificate_authority()
    start_dns_server(lambda label, client: [node.address for node in dns_records.get((label, client), dns_records.get(label, []))])


class Node(Host):
    def __init__(self, name):
        """name has the form SERVICE-SUFFIX."""
        super().__init__(name)
        all_nodes.append(self)
        self.name, self.service, self.process, self.data_directory = name, get_service_name(name), None, pathlib.Path(name)
        if not os.path.exists(f"certs/services/{self.service}.crt"):
            create_certificates("service", self.service)

    def start_process(self, *flags, may_fail=False):
        """Returns whether OpenNode succeeded."""
        pathlib.Path(self.name + ".socket").unlink(missing_ok=True)
        executable = "bin/next-service" if "-release" in flags else "bin/service"
        self.process = start_process(self.name, self.wrap_command([executable, "-name", self.name, "-service", self.service, *flags]))
        require_condition(wait_until(lambda: not self.is_running() or self.get_stats(), 30, 0.01), f"{self.name} responds or exits")
        require_condition(may_fail or self.is_running(), f"{self.name} starts: {self.read_last_log_line()}")
        return self.is_running()

    def is_running(self):
        return is_running(self.process)

    def stop_process(self, signal_number=signal.SIGKILL):
        """Returns the exit status, which after SIGTERM is 0 only if Shutdown returned nil."""
        self.process.send_signal(signal_number)
        return self.process.wait()

    def restore_disk_image(self, image_directory):
        """Makes a copy of the data directory the node's disk. The image of a volume keeps its files' identities, and this copy cannot."""
        shutil.rmtree(self.data_directory, ignore_errors=True), os.rename(image_directory, self.data_directory)
        for path in self.data_directory.glob("*.replicas/identity-*"):
            path.unlink()

    def find_last_commit(self, key):
        """Returns the path and content of the log that has the row key, and the offsets of the batch with that row and of the next batch."""
        path = require_condition(next((path for path in self.data_directory.rglob("log-[01]") if key in path.read_bytes()), None), "a log has the row")
        content = bytearray(path.read_bytes())
        offsets = [offset for offset in range(0, len(content), BLOCK_BYTES) if content.startswith(BATCH_MAGIC, offset + MAGIC_OFFSET)]
        require_condition(offsets[-2] < content.rindex(key) < offsets[-1], "only a marker follows the batch with the row")
        return path, content, offsets[-2], offsets[-1]

    def read_last_log_line(self):
        return (read_log(self.name).splitlines() or [""])[-1]

    def send_command(self, operation, timeout=5, **fields):
        return post_json(self.name + ".socket", "/", {"Operation": operation, "TimeoutMs": int(timeout * 1000), **fields}, timeout + 10)

    def get_value(self, operation, timeout=20, **fields):
        response = self.send_command(operation, timeout, **fields)
        require_condition("value" in response, f"{operation} {fields} succeeds on {self.name}: {response}")
        return response["value"]

    def get_stats(self):
        return self.send_command("get_stats").get("value", {})

    def list_replicas(self):
        return self.get_stats().get("replicas") or []

    def list_keys(self, timeout=5):
        """Returns the keys of the rows of the instance that the node runs, or None if View fails."""
        rows = self.send_command("view", timeout).get("value")
        return None if rows is None else [row["key"] for row in rows]


def create_nodes(prefix, node_count):
    return [Node(f"{prefix}-{index + 1}") for index in range(node_count)]

def start_nodes(nodes, *flags):
    for node in nodes:
        node.start_process(*flags)

def kill_nodes(nodes):
    for node in nodes:
        node.process.kill()
    for node in nodes:
        node.process.wait()

def write_directory(services, listed_nodes, path="directory.json", shards_by_node=None):
    entries = [build_host_entry(node.name, node.address, shards=(shards_by_node or {}).get(node)) for node in listed_nodes]
    write_json(path, {"services": services, "instances": entries})

def log_cli_output(*arguments, **options):
    """Returns the exit status."""
    return run_cli_with_tls(*arguments, is_printed=True, **options).returncode

def init_service(service, *flags, directory="directory.json"):
    return log_cli_output("init", service, "--wait", "20s", *flags, directory=directory)

def init_all_services():
    require_condition(init_service("--all") == 0, "init succeeds")

def start_services(nodes, *flags):
    """Creates the services of directory.json as in production."""
    require_init(), start_nodes(nodes, *flags), init_all_services()

def copy_locks(directory_path):
    """Gives the directory file at directory_path the locks of directory.json."""
    for path in pathlib.Path().glob("directory.json.*.lock"):
        shutil.copy(path, path.name.replace("directory.json", directory_path))

def init_payments(directory="directory.json"):
    return init_service("payments", directory=directory)

def get_service_id(node):
    return (node.get_stats().get("membership") or {}).get("deployment")

def find_leader(nodes):
    return next((node for node in nodes if node.is_running() and any(replica["running"] for replica in node.list_replicas())), None)

def wait_for_leader(nodes, copy_count=None, timeout=40):
    """Returns the node that runs the service's only instance, once that has copy_count current voters."""
    def find_matching_leader():
        leader = find_leader(nodes)
        return leader if leader and (copy_count is None or [replica["copies"] for replica in leader.list_replicas()] == [copy_count]) else None
    return require_condition(wait_until(find_matching_leader, timeout), f"a leader with copy_count={copy_count} within timeout={timeout} s")

def wait_until_stable(nodes, copy_count=3):
    """Returns the leader after every node is ready and the initial balancing has ended."""
    wait_for_leader(nodes, copy_count)
    require_condition(wait_until(lambda: all("value" in node.send_command("check_ready") for node in nodes), 40), "all nodes are ready")
    time.sleep(4)
    return wait_for_leader(nodes, copy_count)

def measure_commit_delay(nodes, key, timeout):
    """Returns the seconds until Update succeeds on one of nodes, or None after timeout."""
    start_time = time.monotonic()
    has_committed = wait_until(lambda: (leader := find_leader(nodes)) and "value" in leader.send_command("update", 1, Key=key), timeout)
    return round(time.monotonic() - start_time, 1) if has_committed else None

def start_dns_payments():
    """Forms a service of three nodes from DNS, commits one row, and returns the nodes and their leader."""
    nodes = dns_records["payments"] = create_nodes("payments", 3)
    write_directory([DNS_PAYMENTS], [])
    start_services(nodes)
    leader = wait_until_stable(nodes)
    leader.get_value("update", Key="before")
    return nodes, leader

def check_commit_without_force(nodes):
    """Returns the result of a case in which two of nodes run with intact disks. The timeout exceeds the 60 s before a demotion."""
    expected = "two of three nodes with intact disks commit without an operator"
    if (commit_delay := measure_commit_delay(nodes, "during", 80)) is not None:
        return True, expected, f"a commit after {commit_delay} s"
    log_cli_output("status"), log_cli_output("force", "payments.0", "--yes", "--timeout", "15s")
    return False, expected, f"no commit within 80 s; seconds until a commit after `callkernel force`={measure_commit_delay(nodes, 'after', 30)}"

def is_single_copy_refused():
    """Returns whether a service of one node refuses to start without `replicas: 1` and Development. It leaves no directory behind."""
    node, was_init_required = Node("single-1"), is_init_required()
    write_directory([], [node]), require_init()
    is_refused = not node.start_process(may_fail=True) and "replicas: 1" in node.read_last_log_line()
    log_event(node.read_last_log_line())
    if node.is_running():
        node.stop_process()
    all_nodes.remove(node)
    if not was_init_required:
        del os.environ["REQUIRE_INIT"]
    return is_refused

def check_wait_until(nodes, continue_instance, expected_advice, confirmed_keys, wait_seconds):
    """Returns the result of a case in which the instance must wait, name expected_advice, and keep its rows after continue_instance."""
    commit_delay = measure_commit_delay(nodes, "during", wait_seconds)
    status = run_cli_with_tls("status")
    log_event(status.stdout)
    continue_instance()
    keys = measure_commit_delay(nodes, "after", 30) is not None and wait_for_leader(nodes).list_keys()
    actual = {"waits": commit_delay is None, "advises": commit_delay is None and status.returncode != 0 and expected_advice in status.stdout,
              "keeps_rows": bool(keys) and set(confirmed_keys) <= set(keys)}
    expected = {"waits": not IS_CONTROL, "advises": not IS_CONTROL, "keeps_rows": True}
    return actual == expected, expected, actual

def force_instance_if_waiting():
    if not IS_CONTROL:
        require_condition(log_cli_output("force", "payments.0", "--yes", "--timeout", "15s") == 0, "force succeeds")

def isolate_node(node):
    partition_hosts([node], [other for other in all_nodes if other is not node])

def run_case(case):
    """case returns whether it has passed, the expected value and the actual one."""
    signal.alarm(CASE_TIMEOUT_SECONDS)
    report_verdict(*case())
