"""A running call has a timeout of 16 s. Its callee fails over to a node whose clock is 60 s behind, and its caller restarts.
A signal arrives 5 s after the deadline. The control does not restart the caller."""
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
    leader = wait_for_leader()
    call_id = cluster.run_request("booking-1", "call", method="approve", name="order-1", timeout_ms=16_000)
    deadline = time.monotonic() + 16
    cluster.wait_for_state("booking-1", call_id, ["running"])
    for node in set(NODES) - {leader}:
        cluster.set_clock_offset(node, -60)
    cluster.kill_node(leader)
    wait_for_leader()
    time.sleep(max(deadline - 4 - time.monotonic(), 0))
    if not IS_CONTROL:
        cluster.kill_node("booking-1")
        cluster.start_nodes("booking-1")
    time.sleep(max(deadline + 5 - time.monotonic(), 0))
    cluster.send_request("booking-1", "signal", id=call_id)  # It returns call_finished if the call has expired.
    status = cluster.wait_for_state("booking-1", call_id)
    charge_count = cluster.count_events(wait_for_leader(), "charge")
report_result("deadline_exceeded, 0 charges", f"{status['code'] or status['state']}, {charge_count} charges")
