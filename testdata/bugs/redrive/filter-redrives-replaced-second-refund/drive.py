"""OnResult refunds a cancelled booking. The refund fails, its hook repeats it once, and then credits the account instead. Afterwards the
operator re-drives by filter. In the control, the hook credits the account after the first failure."""
from cluster import IS_CONTROL, wait_until
from connector_cluster import run_case


def execute_case(cluster):
    cluster.set_flag("outage")
    cluster.send_to_booking("cancel", id=cluster.submit_booking("b1", detail="" if IS_CONTROL else "retry"))
    wait_until("the credit", lambda: "credit" in cluster.list_effects("payments", "b1"))
    cluster.set_flag("outage", False)
    cluster.run_command("redrive", "--service", "booking", "--newer-than", "6h", "--yes")
    wait_until("no open call", lambda: not cluster.run_command("calls", "list", "--ids", is_quiet=True).stdout.strip())
    return ["credit"], cluster.list_effects("payments", "b1")


run_case(execute_case)
