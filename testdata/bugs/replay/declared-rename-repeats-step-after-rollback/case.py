from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=[None, None])


def execute_case(cluster):
    cluster.set_flag("wrong-configuration")
    cluster.deploy_release(2)
    if IS_CONTROL:  # The bookings then start after the rollback.
        cluster.deploy_release(1)
    call_ids = {booking: cluster.submit_booking(booking, detail=booking) for booking in ("domestic", "customs")}
    cluster.wait_for_progress(call_ids["customs"], "awaiting approval")
    if not IS_CONTROL:
        wait_or_raise(lambda: "not configured" in cluster.get_status(call_ids["domestic"])["error"], 30, "a retried error")
        cluster.deploy_release(1)
    cluster.send_signal(call_ids["customs"], "approval", "yes")
    for call_id in call_ids.values():
        wait_or_raise(lambda: (status := cluster.get_status(call_id))["progress"] == "awaiting delivery"
                   or status["error"].startswith("suspended"), 30, "the last step or a suspension")
    cluster.set_flag("wrong-configuration", False)
    cluster.deploy_release(2)
    actual = {}
    for booking, call_id in call_ids.items():
        cluster.send_signal(call_id, "delivery", "yes")
        actual[booking] = cluster.wait_for_result(call_id, timeout=20)["state"], cluster.list_effects("booking", booking)
    return {booking: ("done", ["charge"]) for booking in call_ids}, actual


run_case(execute_case)
