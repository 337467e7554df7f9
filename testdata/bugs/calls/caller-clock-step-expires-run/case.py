"""A call has a timeout of 2 minutes. The caller's clock steps forward by 3 minutes, and the callee, whose clock is right, restarts."""
import time

from harness import IS_CONTROL, report_result, wait_until
from harness.services.event_log import Cluster, set_up_case

set_up_case()

with Cluster(["booking-1", "payments-1"]) as cluster:
    cluster.start_nodes()
    call_id = cluster.run_request("booking-1", "call", method="approve", name="order-1", timeout_ms=120_000)
    started_at = time.monotonic()
    cluster.wait_for_state("booking-1", call_id, ["running"])
    cluster.kill_node("payments-1")
    cluster.set_clock_offset("booking-1", 0 if IS_CONTROL else 180)
    cluster.start_nodes("payments-1")
    wait_until(lambda: cluster.run_request("booking-1", "status", id=call_id)["state"] != "running", 3)
    cluster.send_request("booking-1", "signal", id=call_id)  # It returns call_finished if the call has expired.
    status = cluster.wait_for_state("booking-1", call_id)
print(f"after {time.monotonic() - started_at:.1f} s of 120 s: {status}")
report_result("done", status["code"] or status["state"])
