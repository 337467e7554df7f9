import time

from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow import run_case, set_up_case

set_up_case()
BOOKINGS = ["b1", "b2", "b3"]


def execute_case(cluster):
    """With CONTROL=1, OnAbort makes its call on its own instance."""
    if IS_CONTROL:
        cluster.set_flag("local-void")
    cluster.set_flag("outage")
    call_ids = [cluster.submit_booking(booking) for booking in BOOKINGS]
    for call_id in call_ids:
        cluster.require_state(call_id, "failed")
    cluster.set_flag("outage", False)
    for call_id in call_ids:
        cluster.redrive_call(call_id)
    time.sleep(6)
    cluster.set_flag("provider-responds")
    wait_or_raise(lambda: all(len(cluster.list_effects("payments", booking)) == 4 for booking in BOOKINGS), 30, "four effects of each booking")
    return [["hold", "void", "release", "hold"]] * len(BOOKINGS), [cluster.list_effects("payments", booking) for booking in BOOKINGS]


run_case(execute_case, instance_count=3)
