"""A booking fails, and the operator re-drives it. While the re-drive waits for a signal, the client cancels over HTTP with the id that
it has. The control sends that cancel to the id of the re-drive."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow import FINAL_STATES
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case("sagas")


def execute_case(cluster):
    cluster.set_flag("outage-hold")
    call_id = cluster.send_http("calls/booking.book?wait=20s", {"booking": "b1", "detail": "wait-for-approval"}, "b1")[1]["id"]
    cluster.require_state(call_id, "failed")
    cluster.set_flag("outage-hold", False)
    redrive_id = cluster.redrive_call(call_id)
    wait_or_raise(lambda: "charge" in cluster.list_effects("payments", "b1"), 30, "the charge of the re-drive")
    status_code, body = cluster.send_http(f"calls/{redrive_id if IS_CONTROL else call_id}/cancel?wait=20s", {})
    print("cancel:", status_code, body)
    assert status_code == 200, f"cancel: expected status_code=200, got {status_code}"
    if cluster.wait_for_result(redrive_id, 3)["state"] not in FINAL_STATES:
        cluster.send_signal(redrive_id, "approval", "approved")
    return ("cancelled", []), (cluster.wait_for_result(redrive_id)["state"], cluster.list_effects("booking", "b1"))


run_case(execute_case)
