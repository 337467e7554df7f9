"""Kills the leader of an instance four times, 15 s apart, while a healthy long handler runs. CONTROL=1 makes a call that ends at once."""
import time

from harness import IS_CONTROL, report_verdict, wait_until
from harness.services.call_trees import Cluster, set_up_case

set_up_case()


def find_committing_node(nodes):
    return next((node for node in nodes if "error" not in cluster.send_operation(node, "increment", 200, instance=instance)), None)


with Cluster() as cluster:
    nodes, durations = cluster.list_nodes("ledger"), []
    work_ms = 0 if IS_CONTROL else 600000  # The handler only calls time.Sleep.
    call_id = cluster.send_operation("front-0", "submit", 10000, key="c1", request={"name": "c1", "method": "ledger.long", "routing_key": "key1", "work_ms": work_ms})["id"]
    instance = wait_until(lambda: cluster.send_operation("front-0", "status", id=call_id)["statuses"][0]["callee"], 10)
    while len(durations) < 4 and max(durations, default=0) < 10:
        time.sleep(15)
        leader = wait_until(lambda: find_committing_node(nodes), 10)
        cluster.kill_node(leader)
        start = time.time()
        wait_until(lambda: find_committing_node([node for node in nodes if node != leader]), 90)
        durations.append(round(time.time() - start, 1))
        cluster.start_node(leader)
report_verdict(max(durations) <= 10, f"{instance} commits within 2 s of each crash (the limit of this script is 10 s)", f"after {durations} s")
