"""Looks up the id of a rolled-back call after GC. CONTROL=1 keeps the default retention."""
import time

from harness import IS_CONTROL, report_result, require_condition
from harness.services.call_trees import Cluster, set_up_case

set_up_case()

with Cluster(node_flags=[] if IS_CONTROL else ["-retention=1s"]) as cluster:
    def add_call(name, rolls_back):
        request = {"name": name, "method": "ledger.short", "routing_key": name}
        return cluster.send_operation(cluster.get_leaders()["front.0"], "tx_call", instance="front.0", name=name, request=request, rolls_back=rolls_back)

    time.sleep(3)
    call_id = add_call("t0", True)["id"]
    for index in range(1, 40):
        add_call(f"t{index}", False)
        time.sleep(0.2)
    code = cluster.send_operation("front-0", "status", id=call_id)["code"]
require_condition(code in ("unknown_call", "expired"), f"the lookup has a known code: {code}")
report_result("unknown_call", code)
