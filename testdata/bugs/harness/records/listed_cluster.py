"""Runs services whose nodes are listed instances with shards. Each node has its own directory file and an admin API."""
import json, os, signal, subprocess, sys, traceback
from cluster import Cluster, ReplyError, find_free_ports, wait_until


class ListedCluster(Cluster):
    def __init__(self, shards):
        """shards maps each node's name to its shard ranges."""
        self.nodes, self.processes, self.releases, self.shards = list(shards), {}, {}, shards
        ports = find_free_ports(3 * len(shards))
        self.http_ports, self.peer_ports, self.admin_ports = ({node: ports.pop() for node in shards} for _ in range(3))
        self.distribute_directory(shards, self.nodes)
        os.makedirs("flags")

    def distribute_directory(self, shards, nodes):
        """Gives a directory with shards to nodes and to the callkernel command."""
        instances = [{"name": node, "service": node[:-2], "address": f"127.0.0.1:{self.peer_ports[node]}",
                      "admin_address": f"127.0.0.1:{self.admin_ports[node]}", **({"shards": ranges} if ranges else {})} for node, ranges in shards.items()]
        for name in ["directory", *nodes]:
            with open(f"{name}.yaml", "w") as file:
                json.dump({"instances": instances}, file)
            if name in self.processes:
                self.send_request(name, "reload")

    def try_request(self, node, path, **parameters):
        try:
            return self.send_request(node, path, **parameters)
        except (OSError, ReplyError):
            return None

    def start_node(self, node, release=1):
        super().start_node(node, release)
        wait_until(f"the admin API of {node}", lambda: self.try_request(node, "start-admin"))

    def run_command(self, *arguments, is_quiet=False):
        result = subprocess.run(["./callkernel", "-d", "directory.yaml", "--insecure", *arguments], capture_output=True, text=True)
        if not is_quiet:
            print(f"$ callkernel {' '.join(arguments)} # exit code {result.returncode}\n{(result.stdout + result.stderr).rstrip()}")
        return result

    def wait_until_ready(self):
        runs_own_instance = lambda node: list(self.try_request(node, "effects") or ()) == [node]
        wait_until("each node runs its instance", lambda: all(map(runs_own_instance, list(self.processes))), 60)
        wait_until("status exits with 0", lambda: self.run_command("status", is_quiet=True).returncode == 0, 60)

    def read_rows(self, service):
        self.instance_count = len(self.list_nodes(service))
        return super().read_rows(service)


def run_case(execute_case, shards, cluster_class=ListedCluster):
    """Exits with 0 if the pair that execute_case returns is equal, with 10 if it differs, and with 3 after an exception."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))
    cluster = cluster_class(shards)
    try:
        for node in cluster.nodes:
            cluster.start_node(node)
        cluster.wait_until_ready()
        expected, actual = execute_case(cluster)
    except Exception:
        traceback.print_exc()
        subprocess.run("tail -n 5 ./*.log", shell=True)
        sys.exit(3)
    finally:
        for node in list(cluster.processes):
            cluster.stop_node(node)
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if expected == actual else 10)
