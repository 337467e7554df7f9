"""Cancels a call whose handler still works on a partitioned leader. CONTROL=1 has no partition."""
import json, time

from harness import IS_CONTROL, report_verdict, wait_until
from harness.network import restore_network
from harness.services.call_trees import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    time.sleep(3)
    # The first attempt works for 15 s. The second works for 4 s, so that it does not finish before the cancel arrives.
    request = {"name": "c1", "method": "ledger.long", "routing_key": "key1", "first_work_ms": 11000, "work_ms": 4000}
    call_id = cluster.send_operation("front-0", "submit", 10000, key="c1", request=request)["id"]
    time.sleep(1)
    instance = cluster.send_operation("front-0", "status", id=call_id)["statuses"][0]["callee"]
    leader = cluster.get_leaders()[instance]
    if not IS_CONTROL:
        cluster.block_links([leader], [node for node in cluster.nodes if node != leader])
    cluster.send_operation("front-0", "cancel", 10000, id=call_id)
    time.sleep(16)
    restore_network()
    abort_time, = wait_until(lambda: [row[4] for node in cluster.list_nodes("ledger")
                                      for row in cluster.send_operation(node, "dump", instance=instance).get("rows") or () if row[0] == "abort"][:1], 60)
    work_end = max(step["time"] for step in map(json.loads, open("steps.jsonl")) if step["step"] == "work" and step["attempt"] == 1)
report_verdict(abort_time >= work_end, "OnAbort commits after the handler's attempt has returned",
               f"it commits {abort_time - work_end:+.2f} s after the end of the attempt's outside work")
