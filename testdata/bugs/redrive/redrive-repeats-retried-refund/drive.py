"""A refund expires in an outage, and its OnResult hook credits the account instead. Afterwards the operator re-drives the failed calls
of the service. The control omits that command."""
from cluster import IS_CONTROL, wait_until
from connector_cluster import run_case


def execute_case(cluster):
    cluster.set_flag("outage")
    cluster.wait_for_progress(call_id := cluster.submit_booking("b1"), "charged")
    cluster.send_to_booking("cancel", id=call_id)
    wait_until("the credit", lambda: "credit" in cluster.list_effects("payments", "b1"))
    cluster.set_flag("outage", False)
    cluster.run_command("status")
    cluster.run_command("calls", "show", call_id)
    if not IS_CONTROL:
        cluster.run_command("redrive", "--service", "booking", "--newer-than", "6h", "--yes")
    wait_until("no open call", lambda: not cluster.run_command("calls", "list", "--ids", is_quiet=True).stdout.strip())
    return ["charge", "credit"], cluster.list_effects("payments", "b1")


run_case(execute_case)
