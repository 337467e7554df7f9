"""Starts a copy of a node's disk on another host, which reaches the peers but is not reached by them, and restarts the original.

CONTROL=1 does not start the clone.
"""
import os, signal, subprocess, time

from harness import IS_CONTROL, report_verdict, wait_until
from harness.network import Host
from harness.processes import run_command, start_process
from harness.services.call_trees import Cluster, set_up_case

set_up_case()
NODE, REJOIN_SECONDS = "ledger-1", int(os.environ.get("REJOIN_SECONDS", 20))


def is_ready(node):
    return bool(cluster.send_operation(node, "node_stats").get("is_ready"))


def commits_update(node):
    return "error" not in cluster.send_operation(node, "increment", 500)


with Cluster(3, 3) as cluster:
    clone_host = cluster.hosts["clone"] = Host("clone")
    assert wait_until(lambda: is_ready(NODE) and commits_update(NODE), 20)
    cluster.processes[NODE].send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    subprocess.run(["cp", "-a", f"data/{NODE}", "data/clone"], check=True)
    cluster.processes[NODE].send_signal(signal.SIGCONT)
    run_command(*clone_host.wrap_command(["ip", "addr", "add", f"{cluster.get_address(NODE)}/32", "dev", "lo"]))  # Only so that it can listen.
    clone = start_process("clone", ["sleep", "600"] if IS_CONTROL else clone_host.wrap_command(cluster.build_command(NODE, "data/clone")))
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
report_verdict(not (clone_commits or not has_rejoined), f"the process at the address of {NODE} rejoins, and the clone commits nothing",
               f"rejoined within {REJOIN_SECONDS} s: {has_rejoined}; the clone commits: {clone_commits}; problems of the original: {problems}")
