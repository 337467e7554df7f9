"""Calls Node.Cancel once for each of many sleeping calls while another node of the service is killed. CONTROL=1 kills nothing."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, report_verdict
from harness.network import restore_network
from harness.services.call_trees import Cluster, set_up_case

set_up_case()


def submit_call(name):
    request = {"name": name, "method": "ledger.long", "routing_key": name, "sleep_ms": 600000}
    return cluster.send_operation("front-0", "submit", 30000, key=name, request=request)["id"]

def cancel_call(call_id):
    cancel_id = cluster.send_operation("front-0", "cancel", 30000, id=call_id)["cancel_id"]
    return cluster.send_operation("front-0", "wait_cancel", 30000, cancel_id=cancel_id)


with Cluster() as cluster, ThreadPoolExecutor(64) as pool:
    outcomes = []
    for round_number in range(3):
        cluster.wait_until_healthy(20)
        time.sleep(3)  # A restarted node gets its instances back after 2 s.
        ids = list(pool.map(submit_call, [f"c{round_number}x{index}" for index in range(40)]))
        leader = next(node for instance, node in cluster.get_leaders().items() if instance.startswith("front") and node != "front-0")
        if not IS_CONTROL:
            cluster.block_links([leader], ["front-0"], is_symmetric=False)  # The leader dies after the commit and before its answer arrives.
        pending = pool.map(cancel_call, ids)
        if not IS_CONTROL:
            time.sleep(0.3)
            cluster.kill_node(leader)
            restore_network()
            cluster.start_node(leader)
        outcomes += pending
        if wrong_count := sum(outcome["state"] == "cancelled" and not outcome["stopped"] for outcome in outcomes):
            break
report_verdict(not wrong_count, f"the only Cancel of each of {len(outcomes)} cancelled calls reports Stopped", f"{wrong_count} report Stopped=false")
