"""A call has a timeout of 2 minutes, and its callee is down. Its caller fails over to a node whose clock is 3 minutes ahead.
The control has an offset of 0."""
import time

from harness import IS_CONTROL, report_result, wait_until
from harness.services.event_log import Cluster, set_up_case

set_up_case()
NODES = ["booking-1", "booking-2", "booking-3"]
with Cluster([*NODES, "payments-1"], node_services=["booking"]) as cluster:
    def wait_for_leader():
        return wait_until(lambda: [node for node in NODES if "value" in cluster.send_request(node, "view", sql="SELECT 1")], 30)[0]

    cluster.start_nodes()
    wait_for_leader()
    time.sleep(5)  # The followers become voters, and the instance may move once.
    leader = wait_for_leader()
    cluster.kill_node("payments-1")
    call_id = cluster.run_request(leader, "call", method="approve", name="order-1", timeout_ms=120_000)
    started_at = time.monotonic()
    for node in set(NODES) - {leader}:
        cluster.set_clock_offset(node, 0 if IS_CONTROL else 180)
    cluster.kill_node(leader)
    leader = wait_for_leader()
    cluster.start_nodes("payments-1")
    cluster.wait_for_state(leader, call_id, ["running", "cancelled"])
    cluster.send_request(leader, "signal", id=call_id)  # It returns call_finished if the call has expired.
    status = cluster.wait_for_state(leader, call_id)
print(f"after {time.monotonic() - started_at:.1f} s of 120 s: {status}")
report_result("done", status["code"] or status["state"])
