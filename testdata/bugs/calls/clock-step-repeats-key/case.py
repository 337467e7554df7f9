"""The caller's clock is 25 hours ahead for a moment. A client then repeats a request that is a few seconds old."""
import time

from harness import IS_CONTROL, report_result
from harness.services.event_log import Cluster, set_up_case

set_up_case()
CALLER, CALLEE = "booking-1", "payments-1"
with Cluster([CALLER, CALLEE], arguments=["-retention", "1s"]) as cluster:
    def submit_charge():
        call_id = cluster.run_request(CALLER, "call", method="charge", name="order-1", key="order-1")
        print(call_id, cluster.wait_for_state(CALLER, call_id))

    cluster.start_nodes()
    submit_charge()
    time.sleep(4)  # Retention ends. IdempotencyKeyRetention has its default of 24 hours.
    cluster.set_clock_offset(CALLER, 0 if IS_CONTROL else 25 * 3600)
    for _ in range(5):
        cluster.run_request(CALLER, "update", sql="INSERT INTO events (kind) VALUES ('unrelated')")
    cluster.set_clock_offset(CALLER, 0)
    submit_charge()
    charge_count = cluster.count_events(CALLEE, "charge")
report_result("1 charges", f"{charge_count} charges")
