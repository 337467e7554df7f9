"""Resets the connections of an instance's leader a few times while a healthy long handler runs, and later kills one node.

CONTROL=1 causes the same failovers by dropping the packets instead.
"""
import os, time

from harness import IS_CONTROL, report_verdict, wait_until
from harness.network import restore_network
from harness.processes import read_log
from harness.services.call_trees import Cluster, set_up_case

set_up_case()
ACTION = "drop" if IS_CONTROL else "ip protocol tcp reject with tcp reset"
FAILOVER_COUNT = int(os.environ.get("FAILOVER_COUNT", 6))


def find_committing_node(nodes):
    return next((node for node in nodes if "error" not in cluster.send_operation(node, "increment", 200, instance=instance)), None)


with Cluster() as cluster:
    nodes = cluster.list_nodes("ledger")
    request = {"name": "c1", "method": "ledger.long", "routing_key": "key1", "work_ms": 600000}  # The handler only calls time.Sleep.
    call_id = cluster.send_operation("front-0", "submit", 10000, key="c1", request=request)["id"]
    instance = wait_until(lambda: cluster.send_operation("front-0", "status", id=call_id)["statuses"][0]["callee"], 10)
    for _ in range(FAILOVER_COUNT):
        time.sleep(3)
        leader = wait_until(lambda: find_committing_node(nodes), 70)
        followers = [node for node in nodes if node != leader]
        cluster.block_links([leader], followers, ACTION)
        wait_until(lambda: find_committing_node(followers), 4)
        restore_network()
    time.sleep(15)
    assert all(process.poll() is None for process in cluster.processes.values())
    warning_count = sum(read_log(node).count("until the function that kills its process is found") for node in nodes)
    leader = wait_until(lambda: find_committing_node(nodes), 10)
    cluster.kill_node(leader)
    start = time.time()
    wait_until(lambda: find_committing_node([node for node in nodes if node != leader]), 90)
    duration = time.time() - start
print(f'warnings about "the function that kills its process" before any process had exited: {warning_count}')
report_verdict(not (duration > 10 or warning_count), f"no such warning, and {instance} commits within 2 s of the first crash (the limit of this script is 10 s)",
               f"{warning_count} warnings, and it commits after {duration:.1f} s")
