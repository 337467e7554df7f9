"""OnResult refunds a cancelled booking. The refund fails, and its hook makes a delayed second one. The operator cancels by a filter, which
has to skip refunds. The control's filter selects only bookings."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case()


def list_open_refunds(cluster):
    listing = cluster.run_cli("calls", "list", "--method", "payments.refund", "--ids", is_quiet=True)
    listing.check_returncode()
    return listing.stdout.split()


def execute_case(cluster):
    cluster.set_flag("outage"), cluster.set_flag("delay-retry")
    cluster.send_to_booking("cancel", id=cluster.submit_booking("b1", detail="retry"))
    wait_or_raise(lambda: cluster.run_cli("calls", "list", "--state", "failed", "--ids", is_quiet=True).stdout.strip(), 30, "the first failure")
    refund_ids = wait_or_raise(lambda: list_open_refunds(cluster), 30, "the second refund")
    cluster.run_cli("cancel", "--method", "booking.book" if IS_CONTROL else "*", "--yes")
    return refund_ids, list_open_refunds(cluster)


run_case(execute_case)
