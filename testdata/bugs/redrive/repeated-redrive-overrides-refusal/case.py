"""A booking pays by its fallback, and fails with an error that wraps the card's. The operator runs one re-drive by filter twice,
which is documented as safe. The control runs it once."""
from harness import IS_CONTROL
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case("sagas")


def execute_case(cluster):
    flags = ("outage-charge", "dock-closed")
    for flag in flags:
        cluster.set_flag(flag)
    cluster.require_state(call_id := cluster.submit_booking("b1", detail="fallback"), "failed")
    for flag in flags:
        cluster.set_flag(flag, False)
    for _ in range(1 if IS_CONTROL else 2):
        cluster.run_cli("redrive", "--method", "booking.book", "--yes")
        call_id = cluster.get_status(call_id).get("redriven_as", call_id)
        print(cluster.wait_for_result(call_id, 5))
    print(effects := cluster.list_effects("payments", "b1"))
    return ["invoice"], [effect for effect in effects if effect in ("charge", "invoice")]


run_case(execute_case)
