from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=[None, None])


def execute_case(cluster):
    bookings = ["declared"] if IS_CONTROL else ["predates", "undeclared"]
    cluster.set_flag("receipt-refusal")
    call_ids = [cluster.submit_booking(booking, detail=booking) for booking in bookings]
    for call_id in call_ids:
        cluster.require_state(call_id, "failed")
    cluster.set_flag("receipt-refusal", False)
    cluster.deploy_release(2)
    for call_id in call_ids:
        print("re-drive:", cluster.wait_for_result(cluster.redrive_call(call_id), timeout=10))
    return {booking: ["charge"] for booking in bookings}, {booking: cluster.list_effects("payments", booking) for booking in bookings}


run_case(execute_case)
