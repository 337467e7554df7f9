"""Two calls have a timeout of 2 minutes. The clock of one callee steps forward, and the other fails over to a node whose clock is ahead."""
import time

from harness import IS_CONTROL, report_result, wait_until
from harness.services.event_log import Cluster, set_up_case

set_up_case()
OFFSET_SECONDS = 0 if IS_CONTROL else 180


def start_call(cluster, caller):
    call_id = cluster.run_request(caller, "call", method="approve", name="order-1", timeout_ms=120_000)
    started_at = time.monotonic()
    cluster.wait_for_state(caller, call_id, ["running"])
    return call_id, started_at


def finish_call(cluster, caller, call_id, started_at):
    cluster.send_request(caller, "signal", id=call_id)  # It returns call_finished if the call has expired.
    status = cluster.wait_for_state(caller, call_id)
    print(f"after {time.monotonic() - started_at:.1f} s of 120 s: {status}")
    return status["code"] or status["state"]


with Cluster(["booking-1", "payments-1"]) as cluster:
    cluster.start_nodes()
    call = start_call(cluster, "booking-1")
    time.sleep(7)  # A run that waits for a signal leaves memory after 5 s.
    cluster.set_clock_offset("payments-1", OFFSET_SECONDS)
    step_outcome = finish_call(cluster, "booking-1", *call)

NODES = ["payments-2", "payments-3", "payments-4"]
with Cluster(["booking-2", *NODES], node_services=["payments"]) as cluster:
    cluster.start_nodes()
    call = start_call(cluster, "booking-2")
    (leader,) = wait_until(lambda: [node for node in NODES if "value" in cluster.send_request(node, "view", sql="SELECT 1")], 10)
    for node in set(NODES) - {leader}:
        cluster.set_clock_offset(node, OFFSET_SECONDS)
    time.sleep(2)
    cluster.kill_node(leader)
    failover_outcome = finish_call(cluster, "booking-2", *call)
report_result("step: done; failover: done", f"step: {step_outcome}; failover: {failover_outcome}")
