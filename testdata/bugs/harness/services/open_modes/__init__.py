"""The services booking and payments on loopback, with three processes and three instances each, under Open or OpenNode."""
from harness.build import build_cli, build_program
from harness.cli import run_callkernel
from harness.directory import build_entry, write_json
from harness.http_client import ReplyError, get_reply_value, read_page
from harness.network import allocate_loopback_address
from harness.polling import wait_or_raise
from harness.processes import ProcessGroup
from harness.services import list_sources
from harness.verdict import report_result

SHARD_RANGES = {"1": "0-340", "2": "341-681", "3": "682-1023"}


def set_up_case():
    build_program(list_sources("open_modes", "main.go"))
    build_cli()


class Deployment(ProcessGroup):
    def __init__(self, has_listed_instances):
        super().__init__()
        self.nodes = [f"{service}-{index}" for service in ("booking", "payments") for index in (1, 2, 3)]
        self.instances = self.nodes if has_listed_instances else [f"{node[:-2]}.{int(node[-1]) - 1}" for node in self.nodes]
        self.http_addresses, self.admin_addresses = ({node: allocate_loopback_address() for node in self.nodes} for _ in range(2))
        directory = {"instances": [build_entry(node, allocate_loopback_address(), self.admin_addresses[node], shards=has_listed_instances and SHARD_RANGES[node[-1]])
                                   for node in self.nodes]}
        if not has_listed_instances:
            directory["services"] = [{"name": service, "instances": 3, "keyed": True} for service in ("booking", "payments")]
        write_json("directory.yaml", directory)

    def start_node(self, node, *arguments):
        self.start_process(node, ["bin/service", "-name", node, "-http", self.http_addresses[node], *arguments])

    def read_admin_path(self, node, path):
        return read_page(self.admin_addresses[node], path, 8)

    def is_ready(self, node):
        try:
            return bool(self.read_admin_path(node, "readyz"))
        except OSError:
            return False

    def wait_until_ready(self):
        wait_or_raise(lambda: all(map(self.is_ready, self.nodes)), 40, "all nodes are ready")

    def send_request(self, node, path, **parameters):
        return get_reply_value(self.http_addresses[node], path, parameters, 8)

    def try_instance(self, instance, path, **parameters):
        """Returns None if no node of the service of instance succeeds."""
        for node in self.nodes:
            try:
                if node[:-2] == instance[:-2]:
                    return self.send_request(node, path, instance=instance, **parameters)
            except (OSError, ReplyError):
                pass

    def send_to_instance(self, instance, path, **parameters):
        return wait_or_raise(lambda: self.try_instance(instance, path, **parameters), 30, f"{instance} answers {path}")

    def get_status_text(self):
        return run_callkernel("--insecure", "--directory", "directory.yaml", "status", merges_output=True).stdout


def run_case(execute_case, has_listed_instances=False):
    """Starts listed instances under Open, and others under OpenNode. execute_case returns the expected and the actual value."""
    with Deployment(has_listed_instances) as deployment:
        for node in deployment.nodes:
            deployment.start_node(node, *([] if has_listed_instances else ["-node"]))
        deployment.wait_until_ready()
        expected, actual = execute_case(deployment)
    report_result(expected, actual)
