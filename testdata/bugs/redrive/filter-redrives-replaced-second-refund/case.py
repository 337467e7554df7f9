"""OnResult refunds a cancelled booking. The refund fails, its hook repeats it once, and then credits the account instead. Afterwards the
operator re-drives by filter. In the control, the hook credits the account after the first failure."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    cluster.set_flag("outage")
    cluster.send_to_booking("cancel", id=cluster.submit_booking("b1", detail="" if IS_CONTROL else "retry"))
    wait_or_raise(lambda: "credit" in cluster.list_effects("payments", "b1"), 30, "the credit")
    cluster.set_flag("outage", False)
    cluster.run_cli("redrive", "--service", "booking", "--newer-than", "6h", "--yes")
    wait_or_raise(lambda: not cluster.run_cli("calls", "list", "--ids", is_quiet=True).stdout.strip(), 30, "no open call")
    return ["credit"], cluster.list_effects("payments", "b1")


run_case(execute_case)
