"""A child charges, and fails with an outage, which its parent returns. The operator re-drives the parent after the outage.
The parent sends an invoice after any other error of the child. In the control, it has no outage."""
from harness import IS_CONTROL
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case("sagas")


def execute_case(cluster):
    if not IS_CONTROL:
        cluster.set_flag("outage-insure")
    call_id = cluster.submit_booking("b1", detail="pay-or-invoice")
    cluster.require_state(call_id, "done" if IS_CONTROL else "failed")
    if not IS_CONTROL:
        cluster.set_flag("outage-insure", False)
        cluster.run_cli("redrive", call_id).check_returncode()
        print(cluster.wait_for_result(cluster.get_status(call_id)["redriven_as"], 10))
    print(effects := cluster.list_effects("payments", "b1"))
    return ["charge"], [effect for effect in effects if effect in ("charge", "invoice")]


run_case(execute_case)
