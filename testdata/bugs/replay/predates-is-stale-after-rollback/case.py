from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=[None, None])


def execute_case(cluster):
    cluster.deploy_release(2)
    if not IS_CONTROL:  # In the control, b1 starts after the rollback, like b2.
        cluster.wait_for_progress(cluster.submit_booking("b1"), "awaiting approval")
    cluster.deploy_release(1)
    call_ids = [cluster.submit_booking(booking) for booking in ("b2", "b1")]
    for call_id in call_ids:
        cluster.send_signal(call_id, "approval", "yes")
        cluster.wait_for_progress(call_id, "awaiting delivery")
    cluster.deploy_release(2)
    for call_id in call_ids:
        cluster.send_signal(call_id, "delivery", "yes")
        print("status:", cluster.wait_for_result(call_id, timeout=10))
    return ["charge:full"], cluster.list_effects("payments", "b1")


run_case(execute_case)
