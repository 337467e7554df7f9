"""OnResult refunds a cancelled booking. The refund fails, and its hook makes a delayed second one. The operator cancels by a filter, which
has to skip refunds. The control's filter selects only bookings."""
from cluster import IS_CONTROL, wait_until
from connector_cluster import run_case


def list_open_refunds(cluster):
    listing = cluster.run_command("calls", "list", "--method", "payments.refund", "--ids", is_quiet=True)
    listing.check_returncode()
    return listing.stdout.split()


def execute_case(cluster):
    cluster.set_flag("outage"), cluster.set_flag("delay-retry")
    cluster.send_to_booking("cancel", id=cluster.submit_booking("b1", detail="retry"))
    wait_until("the first failure", lambda: cluster.run_command("calls", "list", "--state", "failed", "--ids", is_quiet=True).stdout.strip())
    refund_ids = wait_until("the second refund", lambda: list_open_refunds(cluster))
    cluster.run_command("cancel", "--method", "booking.book" if IS_CONTROL else "*", "--yes")
    return refund_ids, list_open_refunds(cluster)


run_case(execute_case)
