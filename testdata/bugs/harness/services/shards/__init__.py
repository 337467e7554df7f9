"""The services payments and booking on loopback, under `callkernel init`. Each node has its own directory file and locks, and so has
the callkernel command ("operator"). A scenario passes unless it raises Violation."""
import collections, glob, os, pathlib, shutil, traceback

from harness.build import build_cli, build_program
from harness.cli import run_callkernel
from harness.directory import build_entry, get_service_name, write_json
from harness.http_client import NO_RESPONSE, post_json
from harness.network import allocate_loopback_address
from harness.polling import set_default_interval, wait_until
from harness.processes import ProcessGroup, read_log
from harness.services import list_sources
from harness.verdict import report_verdict

EXECUTABLE, OLD_EXECUTABLE = "bin/service", "bin/old-service"
KEYS_PER_BATCH = 12


def set_up_case(old_revision=None):
    set_default_interval(0.1)
    build_cli()
    build_program(list_sources("shards", "main.go", "instance_calls.go"), EXECUTABLE)
    if old_revision:
        build_program(list_sources("shards", "main.go"), OLD_EXECUTABLE, old_revision)


class Violation(Exception):
    """The product has accepted what it must refuse, or has lost or repeated something."""

def check_condition(condition, description):
    if not condition:
        raise Violation(description)

def check_text(expected, actual):
    check_condition(expected in str(actual), f"expected {expected!r} in {actual!r}")

def check_within_timeout(description, predicate, timeout=60):
    check_condition(wait_until(predicate, timeout), f"timeout of {timeout} s until {description}")


class Cluster(ProcessGroup):
    shutdown_timeout = 90

    def __init__(self):
        super().__init__()
        self.call_ids, self.key_count, self.addresses = {}, 0, collections.defaultdict(allocate_loopback_address)

    def write_directory(self, shards, nodes, **settings):
        """shards maps each node of payments to its shards. settings are those of that service."""
        entries = [build_entry(name, self.addresses[name, "peer"], self.addresses[name, "admin"], shards=ranges) for name, ranges in {**shards, "booking-1": ""}.items()]
        for node in nodes:
            write_json(node + ".json", {"instances": entries, "services": [{"name": "booking", "replicas": 1}, {"name": "payments", **settings}]})

    def distribute_locks(self, nodes):
        for path in glob.glob("operator.json.*.lock"):
            for node in nodes:
                shutil.copy(path, "lock.new")
                os.rename("lock.new", path.replace("operator", node))

    def distribute_directory(self, shards, **settings):
        """Gives every running node and the command the directory, and requires that the nodes accept it."""
        self.write_directory(shards, [*self.processes, "operator"], **settings)
        self.distribute_locks(self.processes)
        for node in self.processes:
            self.get_value(node, "reload")

    def send_request(self, node, operation, key="", timeout=30):
        return post_json(self.addresses[node, "control"], f"/{operation}?key={key}&timeout={timeout}s", None, timeout + 10)

    def get_value(self, node, operation, key=""):
        response = self.send_request(node, operation, key)
        check_condition("value" in response, f"{operation} {key} at {node}: {response}")
        return response["value"]

    def launch_node(self, node, executable=EXECUTABLE):
        """Returns whether the node runs."""
        pathlib.Path(node + ".log").unlink(missing_ok=True)
        self.start_process(node, [executable, node, self.addresses[node, "control"]])
        process = self.processes[node]
        check_within_timeout(f"{node} has started or exited", lambda: process.poll() is not None or self.send_request(node, "ready").get("code") != NO_RESPONSE)
        if process.poll() is not None:
            del self.processes[node]
        return node in self.processes

    def start_nodes(self, nodes, executable=EXECUTABLE):
        for node in nodes:
            check_condition(self.launch_node(node, executable), f"{node} does not start: {read_log(node)}")

    def require_refused_start(self, node, expected_text):
        check_condition(not self.launch_node(node), f"{node} has started")
        check_text(expected_text, read_log(node))

    def run_cli(self, *arguments, is_printed=False):
        return run_callkernel("-d", "operator.json", "--insecure", *arguments, merges_output=True, is_printed=is_printed)

    def require_command(self, is_successful, expected_text, *arguments):
        result = self.run_cli(*arguments, is_printed=True)
        check_condition((result.returncode == 0) == is_successful, f"callkernel {arguments} has exited with {result.returncode}")
        check_text(expected_text, result.stdout)

    def wait_until_healthy(self):
        check_within_timeout("status exits with 0", lambda: self.run_cli("status").returncode == 0)
        check_within_timeout("every node is ready", lambda: all("value" in self.send_request(node, "ready") for node in self.processes))

    def init_services(self):
        self.require_command(True, "", "init", "--all")
        self.distribute_locks(self.processes)

    def start_services(self, shards, executable=EXECUTABLE, **settings):
        """Leaves finished charges, and holds that stay open until check_rows."""
        self.write_directory(shards, [*shards, "booking-1", "operator"], **settings)
        self.start_nodes([*shards, "booking-1"], executable)
        if executable == EXECUTABLE:
            self.init_services()
        self.wait_until_healthy()
        self.submit_calls("booking-1", "charge")
        self.submit_calls("payments-1", "charge")

    def submit_calls(self, node, operation):
        for _ in range(KEYS_PER_BATCH):
            self.key_count += 1
            key = f"key-{self.key_count}"
            self.call_ids[get_service_name(node), operation, key] = self.get_value(node, operation, key)

    def create_key(self, node, shards):
        """Returns an unused key whose shard is in shards."""
        while True:
            self.key_count += 1
            if self.get_value(node, "shard", key := f"key-{self.key_count}") in shards:
                return key

    def check_keys(self):
        """Requires that each repeated Submit returns its first call."""
        for (service, operation, key), call_id in self.call_ids.items():
            node = next(node for node in self.processes if node.startswith(service))
            check_condition(self.get_value(node, operation, key) == call_id, f"the repeated Submit of {key} has made a second call")

    def list_rows(self):
        return [(instance, key, shard) for node in self.processes for instance, rows in self.send_request(node, "rows").get("value", {}).items()
                for key, shard in rows]

    def check_rows(self, get_owner):
        """Ends the holds, and requires one row for each key, at the instance get_owner(key, shard)."""
        pathlib.Path("released").touch()
        self.check_keys()
        expected_keys = sorted(key for _, _, key in self.call_ids)
        check_within_timeout("each key has one row", lambda: sorted(key for _, key, _ in self.list_rows()) == expected_keys)
        misplaced = [row for row in self.list_rows() if row[0] != get_owner(*row[1:])]
        check_condition(not misplaced, f"rows at another instance than their owner: {misplaced}")
        self.wait_until_healthy()
        print(f"each of {len(expected_keys)} keys has one call and one row, at its owner")


def run_scenario(scenario):
    with Cluster() as cluster:
        try:
            scenario(cluster)
        except Violation as violation:
            traceback.print_exc()
            cluster.run_cli("status", is_printed=True)
            report_verdict(False, "no violation", violation)
    report_verdict(True, "no violation", "no violation")
