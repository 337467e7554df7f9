"""Runs the services booking and payments as embeddingnode processes on loopback, with three nodes and three instances each."""
import json, signal, subprocess, sys, traceback, urllib.parse

from cluster import OPENER, ReplyError, find_free_ports, wait_until

SHARD_RANGES = {"1": "0-340", "2": "341-681", "3": "682-1023"}


class Deployment:
    def __init__(self, has_listed_instances):
        self.processes = {}
        self.nodes = [f"{service}-{index}" for service in ("booking", "payments") for index in (1, 2, 3)]
        self.instances = self.nodes if has_listed_instances else [f"{node[:-2]}.{int(node[-1]) - 1}" for node in self.nodes]
        ports = find_free_ports(3 * len(self.nodes))
        self.http_ports, self.admin_ports = ({node: ports.pop() for node in self.nodes} for _ in range(2))
        directory = {"instances": [
            {"name": node, "service": node[:-2], "address": f"127.0.0.1:{ports.pop()}", "admin_address": f"127.0.0.1:{self.admin_ports[node]}",
             **({"shards": SHARD_RANGES[node[-1]]} if has_listed_instances else {})} for node in self.nodes]}
        if not has_listed_instances:
            directory["services"] = [{"name": service, "instances": 3, "keyed": True} for service in ("booking", "payments")]
        with open("directory.yaml", "w") as file:
            json.dump(directory, file)

    def start_node(self, node, *arguments):
        self.processes[node] = subprocess.Popen(
            ["./embeddingnode", "-name", node, "-http", f"127.0.0.1:{self.http_ports[node]}", *arguments], stderr=open(f"{node}.log", "a"))

    def stop_node(self, node, signal_number=signal.SIGKILL):
        self.processes[node].send_signal(signal_number)
        self.processes[node].wait()
        del self.processes[node]

    def read_admin_path(self, node, path):
        return OPENER.open(f"http://127.0.0.1:{self.admin_ports[node]}/{path}", timeout=8).read().decode()

    def is_ready(self, node):
        try:
            return bool(self.read_admin_path(node, "readyz"))
        except OSError:
            return False

    def wait_until_ready(self, timeout=40, is_required=True):
        return wait_until("all nodes are ready", lambda: all(map(self.is_ready, self.nodes)), timeout, is_required)

    def send_request(self, node, path, **parameters):
        reply = json.load(OPENER.open(f"http://127.0.0.1:{self.http_ports[node]}/{path}?{urllib.parse.urlencode(parameters, True)}", timeout=8))
        if "error" in reply:
            raise ReplyError(reply)
        return reply["value"]

    def try_instance(self, instance, path, **parameters):
        """Returns None if no node of the service of instance succeeds."""
        for node in self.nodes:
            try:
                if node[:-2] == instance[:-2]:
                    return self.send_request(node, path, instance=instance, **parameters)
            except (OSError, ReplyError):
                pass

    def send_to_instance(self, instance, path, **parameters):
        return wait_until(f"{instance} answers {path}", lambda: self.try_instance(instance, path, **parameters))

    def run_cli(self, *arguments):
        result = subprocess.run(["./callkernel", "--insecure", *arguments], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        return result.returncode, result.stdout


def run_case(execute_case, has_listed_instances=False):
    """Starts listed instances under Open, and others under OpenNode. Exits like cluster.run_case."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))
    deployment = Deployment(has_listed_instances)
    try:
        for node in deployment.nodes:
            deployment.start_node(node, *([] if has_listed_instances else ["-node"]))
        deployment.wait_until_ready()
        expected, actual = execute_case(deployment)
    except Exception:
        traceback.print_exc()
        subprocess.run("tail -n 5 ./*.log", shell=True)
        sys.exit(3)
    finally:
        for node in list(deployment.processes):
            deployment.stop_node(node)
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if expected == actual else 10)
