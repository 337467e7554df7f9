"""The workflow service on nodes that are listed instances with shards. Each node has its own directory file and an admin API."""
from harness.build import build_cli
from harness.directory import write_json
from harness.polling import wait_or_raise
from harness.services import workflow
from harness.services.workflow.connectors import AdminCluster


def set_up_case():
    build_cli()
    workflow.set_up_case(extensions=["listed.go"])


class ListedCluster(AdminCluster):
    def __init__(self, shards):
        """shards maps each node's name to its shard ranges."""
        self.shards = shards
        super().__init__(nodes=shards)

    def write_directory(self):
        self.distribute_directory(self.shards, self.nodes)

    def distribute_directory(self, shards, nodes):
        """Gives a directory with shards to nodes and to the callkernel command."""
        instances = [{**self.build_entry(node), **({"shards": ranges} if ranges else {})} for node, ranges in shards.items()]
        for name in ["directory", *nodes]:
            write_json(f"{name}.yaml", {"instances": instances})
            if name in self.processes:
                self.send_request(name, "reload")

    def start_node(self, node, release=1):
        super().start_node(node, release)
        wait_or_raise(lambda: self.try_request(node, "start-admin"), 30, f"the admin API of {node} runs")

    def wait_until_ready(self):
        runs_own_instance = lambda node: list(self.try_request(node, "effects") or ()) == [node]
        wait_or_raise(lambda: all(map(runs_own_instance, list(self.processes))), 60, "each node runs its instance")
        wait_or_raise(lambda: self.run_cli("status", is_quiet=True).returncode == 0, 60, "status exits with 0")

    def read_rows(self, service):
        self.instance_count = len(self.list_nodes(service))
        return super().read_rows(service)


def run_case(execute_case, shards):
    workflow.run_cluster_case(execute_case, ListedCluster(shards))
