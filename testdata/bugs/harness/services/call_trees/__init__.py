"""The services front and ledger, with several instances each and a host for each node. A request describes a tree of calls."""
import itertools, signal

from harness import network
from harness.build import build_program
from harness.directory import build_entry, get_service_name, write_json
from harness.dns import start_dns_server
from harness.http_client import post_json
from harness.polling import set_default_interval, wait_until
from harness.processes import ProcessGroup
from harness.services import list_sources
from harness.verdict import require_condition

SERVICES = ("front", "ledger")


def set_up_case():
    set_default_interval(0.1)
    build_program(list_sources("call_trees", "main.go", "handlers.go"))


class Cluster(ProcessGroup):
    """The start of a with statement starts all nodes, and waits until they are healthy."""

    def __init__(self, node_count=3, instance_count=4, uses_dns=False, node_flags=()):
        super().__init__()
        self.nodes = [f"{service}-{index}" for service in SERVICES for index in range(node_count)]
        self.instances = [f"{service}.{index}" for service in SERVICES for index in range(instance_count)]
        self.instance_count, self.uses_dns, self.node_flags = instance_count, uses_dns, list(node_flags)
        self.hosts, self.listed_nodes = {node: network.Host(node) for node in self.nodes}, list(self.nodes)
        self.dns_overrides = {}  # Maps the asking node and a service to addresses.

    def __enter__(self):
        start_dns_server(self.resolve_service)
        self.write_directory()
        for node in self.nodes:
            self.start_node(node)
        for service in SERVICES if self.uses_dns else ():
            wait_until(lambda: "value" in post_json(f"{self.get_address(self.list_nodes(service)[0])}:8000", "/init", {}, 20), 40)
        require_condition(self.wait_until_healthy(60), "the cluster starts within 60 s")
        return self

    def get_address(self, node):
        return self.hosts[node].address

    def list_nodes(self, service):
        return [node for node in self.nodes if node.startswith(service)]

    def resolve_service(self, service, client_address):
        client = next((node for node, host in list(self.hosts.items()) if host.address == client_address), None)
        return self.dns_overrides.get((client, service), [self.get_address(node) for node in self.listed_nodes if node.startswith(service)])

    def write_directory(self):
        services = [{"name": name, "instances": self.instance_count, "keyed": True, **({"dns": name + ".test.:7000"} if self.uses_dns else {})} for name in SERVICES]
        entries = [build_entry(node, self.get_address(node) + ":7000") for node in self.listed_nodes if not self.uses_dns]
        write_json("directory.json", {"services": services, "instances": entries})

    def set_listed_nodes(self, nodes):
        self.listed_nodes = nodes
        self.write_directory()
        for process in list(self.processes.values()) if not self.uses_dns else ():
            process.send_signal(signal.SIGHUP)

    def build_command(self, node, data_directory):
        return ["bin/service", "-name", node, "-service", get_service_name(node), "-data", data_directory, *self.node_flags]

    def start_node(self, node):
        """Long handlers write the end of their work to steps.jsonl."""
        with open("steps.jsonl", "a") as steps_file:
            self.start_process(node, self.hosts[node].wrap_command(self.build_command(node, f"data/{node}")), stdout=steps_file)

    def block_links(self, sources, targets, action="drop", is_symmetric=True, replaces_rules=False):
        pairs = [*itertools.product(sources, targets), *(itertools.product(targets, sources) if is_symmetric else ())]
        network.block_packets([(self.hosts[source], self.hosts[target]) for source, target in pairs], action, replaces_rules=replaces_rules)

    def send_operation(self, node, kind, wait_ms=3000, timeout=None, **fields):
        return post_json(f"{self.get_address(node)}:8000", "/operation", {"kind": kind, "wait_ms": wait_ms, **fields}, timeout or wait_ms / 1000 + 1)

    def list_replicas(self):
        return [{**replica, "node": node} for node in list(self.processes)
                for replica in self.send_operation(node, "node_stats", 1).get("stats", {}).get("replicas") or []]

    def get_leaders(self):
        return {replica["instance"]: replica["node"] for replica in self.list_replicas() if replica["running"]}

    def wait_until_healthy(self, timeout):
        return wait_until(lambda: set(self.instances) == {r["instance"] for r in self.list_replicas()
                                                          if r["running"] and r["copies"] >= r["desired_copies"] and not r.get("problem")}, timeout, 0.25)
