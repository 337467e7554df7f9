"""The caller's clock is 2 hours ahead for a moment, just after a call without an idempotency key is done. The control has an offset of 0."""
import time

from harness import IS_CONTROL, report_result
from harness.services.event_log import Cluster, set_up_case

set_up_case()

with Cluster(["booking-1", "payments-1"], arguments=["-retention", "40s"]) as cluster:
    def make_calls(duration):
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline:
            cluster.run_request("booking-1", "call", method="charge", name="unrelated")
            time.sleep(0.2)

    cluster.start_nodes()
    call_id = cluster.run_request("booking-1", "call", method="charge", name="order-1")
    started_at = time.monotonic()
    cluster.wait_for_state("booking-1", call_id)
    make_calls(7)
    cluster.set_clock_offset("booking-1", 0 if IS_CONTROL else 7200)
    make_calls(5)
    cluster.set_clock_offset("booking-1", 0)
    reply = cluster.send_request("booking-1", "status", id=call_id)
    assert (age := time.monotonic() - started_at) < 38, f"age={age} s is too close to the Retention of 40 s"
print(f"after {age:.1f} s of 40 s: {reply}")
report_result("done", reply.get("code") or reply["value"]["state"])
