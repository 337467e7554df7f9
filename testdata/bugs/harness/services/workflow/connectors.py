"""The workflow service with the admin API and the handler of callkernelhttp on each node."""
from harness import http_client
from harness.build import build_cli
from harness.cli import run_callkernel
from harness.directory import build_entry
from harness.polling import wait_or_raise
from harness.services import workflow


def set_up_case(scenario=None, revisions=(None,)):
    build_cli()
    workflow.set_up_case(scenario, revisions, extensions=["connectors.go"])


class AdminCluster(workflow.Cluster):
    def build_entry(self, node):
        return build_entry(node, self.peer_addresses[node], self.admin_addresses[node])

    def run_cli(self, *arguments, is_quiet=False):
        return run_callkernel("-d", "directory.yaml", "--insecure", *arguments, is_printed=not is_quiet)


class ConnectorCluster(AdminCluster):
    def start_node(self, node, release=1):
        def start_connectors():
            try:
                return self.send_request(node, "start-connectors")
            except OSError:
                return False
        super().start_node(node, release)
        wait_or_raise(start_connectors, 30, f"the connectors of {node} run")

    def send_http(self, path, body=None, key=None, node="booking-1", timeout=30):
        """Sends a POST request, or a GET request if body is None. Returns the status code and the JSON body."""
        return http_client.send_http(self.http_addresses[node], "GET" if body is None else "POST", "/" + path, body, key, timeout=timeout)

    def wait_for_latest_redrive(self, call_id):
        """Returns the final status of the last call in the chain of re-drives from call_id."""
        status = self.wait_for_result(call_id)
        return self.wait_for_latest_redrive(status["redriven_as"]) if "redriven_as" in status else status


def run_case(execute_case, instance_count=1, first_release=1):
    workflow.run_cluster_case(execute_case, ConnectorCluster(instance_count), first_release)
