"""The cluster of the workflows harness, with the admin API and the HTTP handler on each node."""
import json, subprocess, urllib.error, urllib.request
import cluster
from cluster import OPENER, find_free_ports, wait_until


class ConnectorCluster(cluster.Cluster):
    def __init__(self, instance_count=1):
        super().__init__(instance_count)
        used_ports = {*self.http_ports.values(), *self.peer_ports.values()}
        self.admin_ports = dict(zip(self.nodes, (port for port in find_free_ports(3 * len(self.nodes)) if port not in used_ports)))
        with open("directory.yaml", "w") as file:
            json.dump({"services": [{"name": name, "instances": instance_count, "keyed": instance_count > 1} for name in ("booking", "payments")],
                       "instances": [{"name": node, "service": node[:-2], "address": f"127.0.0.1:{self.peer_ports[node]}",
                                      "admin_address": f"127.0.0.1:{self.admin_ports[node]}"} for node in self.nodes]}, file)

    def start_node(self, node, release=1):
        def start_connectors():
            try:
                return self.send_request(node, "start-connectors")
            except OSError:
                return False
        super().start_node(node, release)
        wait_until(f"the connectors of {node}", start_connectors)

    def send_http(self, path, body=None, key=None, node="booking-1", timeout=30):
        """Sends a POST request, or a GET request if body is None. Returns the status code and the JSON body."""
        request = urllib.request.Request(f"http://127.0.0.1:{self.http_ports[node]}/{path}", None if body is None else json.dumps(body).encode(),
                                         {"Idempotency-Key": key} if key else {})
        try:
            response = OPENER.open(request, timeout=timeout)
        except urllib.error.HTTPError as error:
            response = error
        return response.status, json.loads(response.read() or "null")

    def run_command(self, *arguments, is_quiet=False):
        result = subprocess.run(["./callkernel", "-d", "directory.yaml", "--insecure", *arguments], capture_output=True, text=True)
        if not is_quiet:
            print(f"$ callkernel {' '.join(arguments)} # exit code {result.returncode}\n{(result.stdout + result.stderr).rstrip()}")
        return result

    def wait_for_latest_redrive(self, call_id):
        """Returns the final status of the last call in the chain of re-drives from call_id."""
        status = self.wait_for_result(call_id)
        return self.wait_for_latest_redrive(status["redriven_as"]) if "redriven_as" in status else status


def run_case(execute_case, instance_count=1):
    cluster.Cluster = ConnectorCluster
    cluster.run_case(execute_case, instance_count)
