"""Runs three bookingnode processes on loopback, as one service."""
import json, os, signal, subprocess, sys, time, urllib.error, urllib.parse, urllib.request

BUG_EXIT_STATUS = 10  # Python uses 1 for an uncaught exception.
IS_CONTROL = os.environ.get("CONTROL") == "1"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(get_result, timeout):
    """Returns the first truthy result of get_result, and raises TimeoutError after timeout seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := get_result():
            return result
        time.sleep(0.1)
    raise TimeoutError(f"no result within {timeout} s")


def report_result(expected, actual):
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if expected == actual else BUG_EXIT_STATUS)


class Cluster:
    def __init__(self, instance_count=1):
        self.nodes, self.processes = ["node-1", "node-2", "node-3"], {}
        self.http_ports = {node: 8001 + index for index, node in enumerate(self.nodes)}
        with open("directory.yaml", "w") as file:
            is_keyed = json.dumps(instance_count > 1)
            file.write(f"services:\n  - {{name: booking, instances: {instance_count}, keyed: {is_keyed}}}\ninstances:\n")
            for index, node in enumerate(self.nodes):
                file.write(f'  - {{name: {node}, service: booking, address: "127.0.0.1:{7001 + index}"}}\n')

    def write_listed_directory(self, shards):
        """Replaces the directory file with one instance per node. shards has the shard set of each node."""
        with open("directory.yaml.new", "w") as file:
            file.write("instances:\n")
            for index, node in enumerate(self.nodes):
                file.write(f'  - {{name: {node}, service: booking, address: "127.0.0.1:{7001 + index}", shards: "{shards[index]}"}}\n')
        os.replace("directory.yaml.new", "directory.yaml")

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))
        return self

    def __exit__(self, exception_type, *_):
        for node in list(self.processes):
            self.kill_node(node)
        if os.environ.get("VERBOSE") or exception_type not in (None, SystemExit):
            subprocess.run(["tail", "-n", "30", *[f"{node}.log" for node in self.nodes]], stdout=sys.stderr)

    def start_node(self, node, release=1):
        command = ["./bookingnode", "-name", node, "-http", f"127.0.0.1:{self.http_ports[node]}", "-release", str(release)]
        self.processes[node] = subprocess.Popen(command, stderr=open(f"{node}.log", "a"))

    def kill_node(self, node):
        process = self.processes.pop(node)
        process.kill()
        process.wait()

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
        wait_until(lambda: all(self.count_kernels(node) is not None for node in self.nodes), 60)

    def send_request(self, node, method, path, body=None, key=None, client="shop", timeout=60):
        """Returns the status code and the decoded body of a request to callkernelhttp."""
        headers = {"Authorization": f"Bearer placeholder-token-of-{client}", **({"Idempotency-Key": key} if key else {})}
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        request = urllib.request.Request(f"http://127.0.0.1:{self.http_ports[node]}{path}", data, headers, method=method)
        try:
            response = OPENER.open(request, timeout=timeout)
        except urllib.error.HTTPError as error:
            response = error
        return response.status, json.loads(response.read() or "null")

    def run_operation(self, node, name, **parameters):
        """Returns {"value": ...}, or {"code": ..., "error": ...}."""
        return self.send_request(node, "POST", f"/own/{name}?{urllib.parse.urlencode(parameters)}")[1]

    def count_effects(self, key):
        status_code, count = self.send_request(self.nodes[0], "POST", "/queries/booking.count_effects", key)
        if status_code != 200:
            raise RuntimeError(f"count_effects returned status {status_code}: {count}")
        return count
