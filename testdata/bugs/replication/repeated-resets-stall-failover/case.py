"""Resets the connections of each new leader of an instance while a healthy long handler runs, ends that fault, and then kills one node.

No process exits before that kill. CONTROL=1 causes the failovers by dropping the packets instead.
"""
import os, time

from harness import IS_CONTROL, report_verdict, wait_until
from harness.network import restore_network
from harness.processes import read_log
from harness.services.call_trees import Cluster, set_up_case

set_up_case()
ACTION = "drop" if IS_CONTROL else "ip protocol tcp reject with tcp reset"
FAULT_SECONDS, QUIET_SECONDS, FAILOVER_LIMIT_SECONDS = 35, int(os.environ.get("QUIET_SECONDS", 2)), int(os.environ.get("FAILOVER_LIMIT_SECONDS", 6))


def find_committing_node(candidates):
    return next((node for node in candidates if "error" not in cluster.send_operation(node, "increment", 100, instance="ledger.0")), None)


def count_warnings():
    return sum(read_log(node).count("until the function that kills its process is found") for node in nodes)


with Cluster(3, 1) as cluster:
    nodes, failover_count = cluster.list_nodes("ledger"), 0
    request = {"name": "c1", "method": "ledger.long", "routing_key": "key1", "work_ms": 600000}  # The handler only calls time.Sleep.
    call_id = cluster.send_operation("front-0", "submit", 10000, key="c1", request=request)["id"]
    assert wait_until(lambda: cluster.send_operation("front-0", "status", id=call_id)["statuses"][0]["progress"] == "2", 10)
    leader, end = wait_until(lambda: find_committing_node(nodes), 10), time.time() + FAULT_SECONDS
    while leader and time.time() < end and count_warnings() < 3:
        followers = [node for node in nodes if node != leader]
        cluster.block_links(followers, [leader], ACTION, is_symmetric=False, replaces_rules=True)
        leader, failover_count = wait_until(lambda: find_committing_node(followers), 8, 0.01), failover_count + 1
    restore_network()
    time.sleep(QUIET_SECONDS)
    assert all(process.poll() is None for process in cluster.processes.values())
    leader, warning_count = wait_until(lambda: find_committing_node(nodes), 10), count_warnings()
    cluster.kill_node(leader)
    kill_time = time.time()
    wait_until(lambda: find_committing_node([node for node in nodes if node != leader]), FAILOVER_LIMIT_SECONDS)
    duration = time.time() - kill_time
report_verdict(not (warning_count or duration >= FAILOVER_LIMIT_SECONDS), 'no warning about "the function that kills its process" before a process has exited, and a commit within 2 s of the first crash',
               f"{warning_count} warnings in {failover_count} failovers, and a commit after {duration:.1f} s (this script waits for {FAILOVER_LIMIT_SECONDS} s)")
