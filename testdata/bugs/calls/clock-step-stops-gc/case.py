"""The clock is 30 days ahead for 2 s. After its correction, 200 calls finish and outlast Retention and IdempotencyKeyRetention."""
import time

from harness import IS_CONTROL, report_result, wait_until
from harness.services.event_log import Cluster, set_up_case

set_up_case()
NAME = "payments-1"
with Cluster([NAME], arguments=["-retention", "1s", "-key-retention", "2s"]) as cluster:
    def count_retained_calls():
        return sum(cluster.send_request(NAME, "status", id=call_id).get("code") != "expired" for call_id in call_ids)

    cluster.start_nodes()
    cluster.set_clock_offset(NAME, 0 if IS_CONTROL else 30 * 86400)
    cluster.run_request(NAME, "call", method="charge", name="during-step")
    time.sleep(2)
    cluster.run_request(NAME, "call", method="charge", name="during-step")
    time.sleep(0.8)
    cluster.set_clock_offset(NAME, 0)
    cluster.stop_node(NAME)  # A restart does not repair it.
    cluster.start_nodes()
    call_ids = [cluster.run_request(NAME, "call", method="charge", name=f"order-{index}", key=f"order-{index}" * (index % 2)) for index in range(200)]
    wait_until(lambda: count_retained_calls() == 0, 25)
    retained_count = count_retained_calls()
report_result("0 calls are retained", f"{retained_count} calls are retained")
