"""A call has a timeout of 2 minutes. Its callee fails over to a node whose clock is 3 minutes ahead, while the caller is down for 9 s.
The control keeps the caller running."""
import time

from harness import IS_CONTROL, report_result, wait_until
from harness.services.event_log import Cluster, set_up_case

set_up_case()
NODES = ["payments-1", "payments-2", "payments-3"]
with Cluster(["booking-1", *NODES], node_services=["payments"]) as cluster:
    def wait_for_leader():
        return wait_until(lambda: [node for node in NODES if "value" in cluster.send_request(node, "view", sql="SELECT 1")], 30)[0]

    cluster.start_nodes()
    wait_for_leader()
    time.sleep(5)  # The followers become voters, and the instance may move once.
    call_id = cluster.run_request("booking-1", "call", method="approve", name="order-1", timeout_ms=120_000)
    started_at = time.monotonic()
    cluster.wait_for_state("booking-1", call_id, ["running"])
    leader = wait_for_leader()
    for node in set(NODES) - {leader}:
        cluster.set_clock_offset(node, 180)
    if not IS_CONTROL:
        cluster.kill_node("booking-1")
    cluster.kill_node(leader)
    wait_for_leader()
    time.sleep(9)
    if not IS_CONTROL:
        cluster.start_nodes("booking-1")
    cluster.send_request("booking-1", "signal", id=call_id)  # It returns call_finished if the call has expired.
    status = cluster.wait_for_state("booking-1", call_id)
print(f"after {time.monotonic() - started_at:.1f} s of 120 s: {status}")
report_result("done", status["code"] or status["state"])
