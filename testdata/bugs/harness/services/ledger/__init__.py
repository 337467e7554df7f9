"""The service ledger on loopback. Its nodes run any SQL, in a transaction or in a short handler."""
import os

from harness.build import build_cli, build_program
from harness.directory import write_json
from harness.disks import Volume
from harness.http_client import post_json
from harness.polling import wait_or_raise, wait_until
from harness.processes import ProcessGroup, bind_directories
from harness.services import list_sources
from harness.verdict import require_condition

# The name of the only instance of a default Cluster.
INSTANCE = "ledger.0"


def set_up_case(extensions=()):
    """extensions are the paths of further Go files."""
    build_program([*list_sources("ledger", "main.go"), *extensions])
    build_cli()


def build_statement(sql, *arguments, **options):
    return {"sql": sql, "arguments": list(arguments), **options}


def build_query(sql, *arguments, **options):
    return build_statement(sql, *arguments, is_query=True, **options)


def build_blob(seed, size):
    return {"seed": str(seed), "size": size}


class Cluster(ProcessGroup):
    """With instance_count 0, each node has an instance of its own name. With volume_mib, each node has an ext4 volume."""

    shutdown_timeout = 60

    def __init__(self, node_count=3, instance_count=1, uses_open=False, volume_mib=0):
        super().__init__()
        self.nodes = [f"node-{index + 1}" for index in range(node_count)]
        self.instance_count, self.replica_count, self.uses_open, self.volumes = instance_count, min(3, node_count), uses_open, {}
        write_json("directory.yaml", {
            "services": [{"name": "ledger", "replicas": self.replica_count, **({"instances": instance_count} if instance_count else {})}],
            "instances": [{"name": node, "service": "ledger", "address": f"127.0.0.{index}:{7000 + index}"} for index, node in enumerate(self.nodes, 1)]})
        for node in self.nodes:
            os.makedirs(self.get_data_directory(node))
            if volume_mib:
                self.volumes[node] = Volume(node, self.get_data_directory(node), volume_mib, ["-m", "0", "-N", "512"])

    def __exit__(self, *_):
        super().__exit__()
        for volume in self.volumes.values():
            volume.unmount()

    def get_http_address(self, node):
        return f"127.0.0.1:{8001 + self.nodes.index(node)}"

    def get_data_directory(self, node):
        return os.path.abspath(f"volumes/{node}")

    def get_log_directory(self, node):
        return f"{self.get_data_directory(node)}/{node}.db.replicas"

    def get_database_path(self, node, instance):
        return f"{self.get_data_directory(node) if instance == node else self.get_log_directory(node)}/{instance}.db"

    def start_node(self, node, data_directory=None, bind_mounts=None):
        """bind_mounts maps directories of the process to those that it sees there."""
        command = ["bin/service", "-name", node, "-data", data_directory or self.get_data_directory(node), "-http", self.get_http_address(node),
                   f"-open={self.uses_open}"]
        self.start_process(node, bind_directories(command, bind_mounts) if bind_mounts else command)

    def start_all_nodes(self):
        for node in self.nodes:
            if node not in self.processes:
                self.start_node(node)

    def send_request(self, node, path, body=None, timeout=10):
        return post_json(self.get_http_address(node), path, body, timeout)

    def send_steps(self, node, instance, mode, steps, timeout=10, **fields):
        steps = [build_statement(step) if isinstance(step, str) else step for step in steps]
        body = {"instance": instance, "mode": mode, "steps": steps, "timeout_ms": int(timeout * 1000), **fields}
        return self.send_request(node, "/sql", body, timeout + 20)

    def run_steps(self, node, instance, mode, steps, timeout=60):
        reply = self.send_steps(node, instance, mode, steps, timeout)
        require_condition("error" not in reply, f"{mode} succeeds on {node}: {reply}")
        return reply["value"]

    def list_replicas(self, node):
        return self.send_request(node, "/stats", timeout=2).get("value", {}).get("replicas") or []

    def find_leaders(self, min_copies=1):
        """Returns the node that runs each instance."""
        return {replica["instance"]: node for node in list(self.processes) for replica in self.list_replicas(node)
                if replica["running"] and replica["leader"] == node and replica["copies"] >= min_copies}

    def wait_for_stable_leaders(self, timeout=60, stable_seconds=3):
        """Returns the result of find_leaders once every instance has kept its node and all its copies for stable_seconds."""
        def find_stable_leaders():
            leaders = self.find_leaders(self.replica_count)
            is_complete = len(leaders) == (self.instance_count or len(self.nodes))
            return is_complete and not wait_until(lambda: self.find_leaders(self.replica_count) != leaders, stable_seconds) and leaders

        return wait_or_raise(find_stable_leaders, timeout, "each instance has a stable leader")
