"""The service booking on three loopback nodes, each with the handler of callkernelhttp. The case supplies its methods, routes and operations."""
import urllib.parse

from harness.build import build_program, get_case_path
from harness.directory import write_json
from harness.http_client import send_http
from harness.polling import set_default_interval, wait_or_raise
from harness.processes import ProcessGroup
from harness.services import list_sources
from harness.verdict import require_condition


def set_up_case(old_revision=None, has_own_main=False):
    """Builds bin/service, and bin/old-service against old_revision. With has_own_main, case.go is the whole program."""
    set_default_interval(0.1)
    sources = [*list_sources("gateway", *([] if has_own_main else ["main.go"])), get_case_path("case.go")]
    build_program(sources)
    if old_revision:
        build_program(sources, "bin/old-service", old_revision)


class Cluster(ProcessGroup):
    def __init__(self, instance_count=1):
        super().__init__()
        self.nodes = ["node-1", "node-2", "node-3"]
        self.http_addresses = {node: f"127.0.0.1:{8001 + index}" for index, node in enumerate(self.nodes)}
        write_json("directory.yaml", {
            "services": [{"name": "booking", "instances": instance_count, "keyed": instance_count > 1}],
            "instances": [{"name": node, "service": "booking", "address": f"127.0.0.1:{7001 + index}"} for index, node in enumerate(self.nodes)]})

    def start_node(self, node, release=1):
        self.start_process(node, ["bin/service", "-name", node, "-http", self.http_addresses[node], "-release", str(release)])

    def start_nodes(self, releases=(1, 1, 1)):
        for node, release in zip(self.nodes, releases):
            self.start_node(node, release)
        self.wait_until_ready()

    def deploy_release(self, release, nodes=None):
        """Restarts one node at a time with release."""
        for node in nodes or self.nodes:
            self.kill_node(node)
            self.start_node(node, release)
            self.wait_until_ready()

    def count_kernels(self, node):
        """Returns the number of instances that node runs, or None while it is not ready."""
        try:
            return self.run_operation(node, "ready").get("value")
        except OSError:
            return None

    def wait_until_ready(self):
        wait_or_raise(lambda: all(self.count_kernels(node) is not None for node in self.nodes), 60, "all nodes are ready")

    def wait_for_leader(self, timeout):
        """Returns the first node that runs an instance."""
        return wait_or_raise(lambda: next(filter(self.count_kernels, self.nodes), None), timeout, "a node runs an instance")

    def send_request(self, node, method, path, body=None, key=None, client="shop", timeout=60):
        """Returns the status code and the decoded body of a request to callkernelhttp."""
        return send_http(self.http_addresses[node], method, path, body, key, {"Authorization": f"Bearer placeholder-token-of-{client}"}, timeout)

    def run_operation(self, node, name, **parameters):
        """Returns {"value": ...}, or {"code": ..., "error": ...}."""
        return self.send_request(node, "POST", f"/own/{name}?{urllib.parse.urlencode(parameters)}")[1]

    def count_effects(self, key):
        status_code, count = self.send_request(self.nodes[0], "POST", "/queries/booking.count_effects", key)
        require_condition(status_code == 200, f"count_effects succeeds: status_code={status_code}, {count}")
        return count
