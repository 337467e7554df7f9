"""Kills the leader of a handler that runs one Do step of 100 ms for each of the 60 entries of a map. CONTROL=1 sorts the keys."""
import os, time

from harness import IS_CONTROL, report_verdict, wait_until
from harness.services.call_trees import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    def get_status():
        return cluster.send_operation("front-0", "status", 10000, id=call_id)["statuses"][0]

    time.sleep(3)
    request = {"name": "c1", "method": "ledger.long", "routing_key": "key1", "item_count": 60, "sorts_items": IS_CONTROL}
    call_id = cluster.send_operation("front-0", "submit", 10000, key="c1", request=request)["id"]
    leader = cluster.get_leaders()[wait_until(lambda: get_status()["callee"], 10)]
    time.sleep(3)
    cluster.kill_node(leader)
    cluster.start_node(leader)
    cluster.send_operation("front-0", "wait", 1000 * int(wait_seconds := os.environ.get("WAIT_SECONDS", 60)), id=call_id, key="ledger.long")
    status = get_status()
report_verdict(status["state"] == "done", f"done within {wait_seconds} s of the kill, since 3 s of work are left and the executable is unchanged",
               f"{status['state']} in attempt {status['attempt']} {status.get('message', '')[:170]}")
