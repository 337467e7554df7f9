"""A refund expires in an outage, and its OnResult hook credits the account instead. Afterwards the operator re-drives the failed calls
of the service. The control omits that command."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    cluster.set_flag("outage")
    cluster.wait_for_progress(call_id := cluster.submit_booking("b1"), "charged")
    cluster.send_to_booking("cancel", id=call_id)
    wait_or_raise(lambda: "credit" in cluster.list_effects("payments", "b1"), 30, "the credit")
    cluster.set_flag("outage", False)
    cluster.run_cli("status")
    cluster.run_cli("calls", "show", call_id)
    if not IS_CONTROL:
        cluster.run_cli("redrive", "--service", "booking", "--newer-than", "6h", "--yes")
    wait_or_raise(lambda: not cluster.run_cli("calls", "list", "--ids", is_quiet=True).stdout.strip(), 30, "no open call")
    return ["charge", "credit"], cluster.list_effects("payments", "b1")


run_case(execute_case)
