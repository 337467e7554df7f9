"""The refund of a cancelled booking fails, and its re-drive is done. In the control, the first refund is done."""
from cluster import IS_CONTROL, wait_until
from connector_cluster import run_case
from refunds import book_and_cancel, get_diagnosis, wait_for_failed_refunds


def execute_case(cluster):
    prefix = "accepted" if IS_CONTROL else "refused"
    call_id, = book_and_cancel(cluster, prefix)
    if not IS_CONTROL:
        refund_id, = wait_for_failed_refunds(cluster, 1)
        cluster.set_flag("provider-repaired")
        cluster.run_command("redrive", refund_id)
    wait_until("the refund", lambda: "refund" in cluster.list_effects("payments", prefix + "0"))
    wait_until("no open call", lambda: not cluster.run_command("calls", "list", "--ids", is_quiet=True).stdout.strip())
    return True, "was undone" in get_diagnosis(cluster, call_id)


run_case(execute_case)
