"""Starts a copy of a node's disk on another host, which reaches the peers but is not reached by them, and restarts the original.

CONTROL=1 does not start the clone.
"""
import os, signal, subprocess, sys, time
from cluster import Cluster, wait_until

NODE, REJOIN_SECONDS = "ledger-1", int(os.environ.get("REJOIN_SECONDS", 20))


class ClusterWithCloneHost(Cluster):
    def create_network(self):
        self.nodes.append("clone")
        super().create_network()

    def start_node(self, node):
        if node != "clone":
            super().start_node(node)


def is_ready(node):
    return bool(cluster.send_operation(node, "node_stats").get("is_ready"))


def commits_update(node):
    return "error" not in cluster.send_operation(node, "increment", 500)


with ClusterWithCloneHost(3, 3) as cluster:
    assert wait_until(lambda: is_ready(NODE) and commits_update(NODE), 20)
    cluster.send_signal(NODE, signal.SIGSTOP)
    time.sleep(0.1)
    subprocess.run(["cp", "-a", f"data/{NODE}", "data/clone"], check=True)
    cluster.send_signal(NODE, signal.SIGCONT)
    prefix = ["nsenter", "-t", str(cluster.holders["clone"].pid), "-n", "-m", "-w"]
    subprocess.run([*prefix, "ip", "addr", "add", f"{cluster.get_address(NODE)}/32", "dev", "lo"], check=True)  # Only so that it can listen.
    command = [*prefix, "./history", "node", "-name", NODE, "-service", "ledger", "-data", "data/clone", "-directory", "directory.json"]
    clone = subprocess.Popen(["sleep", "600"] if os.environ.get("CONTROL") else command, stderr=open("clone.log", "a"))
    try:
        assert not wait_until(lambda: commits_update("clone"), 2), "the clone commits beside its running original"
        cluster.stop_node(NODE, signal.SIGUSR1)
        wait_until(lambda: commits_update("clone"), 6)
        cluster.start_node(NODE)
        has_rejoined = bool(wait_until(lambda: is_ready(NODE) and commits_update(NODE), REJOIN_SECONDS))
        clone_commits = commits_update("clone")
        assert cluster.processes[NODE].poll() is None
        problems = {replica.get("problem") for replica in cluster.list_replicas() if replica["node"] == NODE}
    finally:
        clone.kill()
        clone.wait()
print(f"expected: the process at the address of {NODE} rejoins, and the clone commits nothing")
print(f"actual:   rejoined within {REJOIN_SECONDS} s: {has_rejoined}; the clone commits: {clone_commits}; problems of the original: {problems}")
sys.exit(10 if clone_commits or not has_rejoined else 0)
