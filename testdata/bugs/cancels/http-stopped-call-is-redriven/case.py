"""A re-drive expires before its handler starts. Its client cancels it over HTTP, and gets "stopped": true. The operator then re-drives
it, without --force. The control cancels with Node.Cancel."""
from harness import IS_CONTROL
from harness.services.workflow.connectors import run_case, set_up_case
from harness.services.workflow.scenarios.deposits import create_expired_redrive

set_up_case("deposits")


def execute_case(cluster):
    call_id = create_expired_redrive(cluster)
    print("cancel:", cluster.send_to_booking("cancel", id=call_id) if IS_CONTROL else cluster.send_http(f"calls/{call_id}/cancel", {}))
    cluster.run_cli("redrive", call_id)
    cluster.wait_for_latest_redrive(call_id)
    return ["charge", "refund"], cluster.list_effects("payments", "b1") + cluster.list_effects("booking", "b1")


run_case(execute_case)
