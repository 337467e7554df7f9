"""A booking fails, and its client cancels it over HTTP. The operator then re-drives the failed calls of the outage, without --force.
The control cancels with Node.Cancel."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case("deposits")


def execute_case(cluster):
    cluster.set_flag("docks-down")
    call_id = cluster.send_http("calls/booking.book?wait=20s", {"booking": "b1"}, "b1")[1]["id"]
    cluster.require_state(call_id, "failed")
    wait_or_raise(lambda: "refund" in cluster.list_effects("payments", "b1"), 30, "the refund")
    print("cancel:", cluster.send_to_booking("cancel", id=call_id) if IS_CONTROL else cluster.send_http(f"calls/{call_id}/cancel", {}))
    cluster.set_flag("docks-down", False)
    cluster.run_cli("redrive", "--method", "booking.book", "--yes")
    cluster.wait_for_latest_redrive(call_id)
    return ["charge", "refund"], cluster.list_effects("payments", "b1") + cluster.list_effects("booking", "b1")


run_case(execute_case)
