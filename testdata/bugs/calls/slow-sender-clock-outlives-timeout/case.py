"""A call with a timeout of 6 s waits for its callee. The caller restarts with a clock that is 60 s behind and sends it. It restarts
again with the right clock, still before the deadline. A signal follows 3 s after the deadline. The control has an offset of 0."""
import time

from harness import IS_CONTROL, report_result
from harness.clock import set_clock_offset
from harness.services.event_log import Cluster, set_up_case

set_up_case()

with Cluster(["booking-1", "payments-1"]) as cluster:
    cluster.start_nodes()
    cluster.wait_for_state("booking-1", cluster.run_request("booking-1", "call", method="sleep", name="opens-connection"))
    cluster.kill_node("payments-1")
    call_id = cluster.run_request("booking-1", "call", method="approve", name="order-1", timeout_ms=6000)
    deadline = time.monotonic() + 6
    cluster.kill_node("booking-1")
    cluster.start_node("booking-1")
    set_clock_offset(cluster.processes["booking-1"], 0 if IS_CONTROL else -60)
    cluster.start_nodes("payments-1"), cluster.wait_for_start("booking-1")
    cluster.wait_for_state("booking-1", call_id, ["running"])
    cluster.kill_node("booking-1")
    cluster.start_nodes("booking-1")
    time.sleep(max(deadline + 3 - time.monotonic(), 0))
    cluster.send_request("booking-1", "signal", id=call_id)  # It returns call_finished if the call has expired.
    status = cluster.wait_for_state("booking-1", call_id)
    charge_count = cluster.count_events("payments-1", "charge") - 1
report_result("deadline_exceeded, 0 charges", f"{status['code'] or status['state']}, {charge_count} charges")
