"""The refund of a cancelled booking fails, and its re-drive is done. In the control, the first refund is done."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.connectors import run_case, set_up_case
from harness.services.workflow.scenarios.refunds import book_and_cancel, get_diagnosis, wait_for_failed_refunds

set_up_case("refunds")


def execute_case(cluster):
    prefix = "accepted" if IS_CONTROL else "refused"
    call_id, = book_and_cancel(cluster, prefix)
    if not IS_CONTROL:
        refund_id, = wait_for_failed_refunds(cluster, 1)
        cluster.set_flag("provider-repaired")
        cluster.run_cli("redrive", refund_id)
    wait_or_raise(lambda: "refund" in cluster.list_effects("payments", prefix + "0"), 30, "the refund")
    wait_or_raise(lambda: not cluster.run_cli("calls", "list", "--ids", is_quiet=True).stdout.strip(), 30, "no open call")
    return True, "was undone" in get_diagnosis(cluster, call_id)


run_case(execute_case)
