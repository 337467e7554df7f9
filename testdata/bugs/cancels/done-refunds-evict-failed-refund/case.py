"""One refund fails. 4,000 later refunds with idempotency keys are done, and nothing else fails. FailureRetentionBytes is 256 KiB instead
of 256 MiB, and Retention is 2 s. In the control, the later refunds have no keys."""
import os

from harness import IS_CONTROL, wait_until
from harness.services.workflow.connectors import run_case, set_up_case
from harness.services.workflow.scenarios.refunds import book_and_cancel, count_reported_refunds, wait_for_failed_refunds

set_up_case("refunds")


def execute_case(cluster):
    book_and_cancel(cluster, "refused")
    refund_id, = wait_for_failed_refunds(cluster, 1)
    for batch in range(4):
        book_and_cancel(cluster, f"accepted-{batch}-", "" if IS_CONTROL else "keyed", 1000)
    wait_until(lambda: cluster.run_cli("calls", "show", refund_id, is_quiet=True).returncode == 4, 12)
    count_reported_refunds(cluster)
    cluster.set_flag("provider-repaired")
    cluster.run_cli("redrive", refund_id)
    wait_until(lambda: "refund" in cluster.list_effects("payments", "refused0"), 3)
    return ["charge", "refund"], cluster.list_effects("payments", "refused0")


os.environ.update(FAILURE_RETENTION_BYTES=str(256 << 10), RETENTION="2s")
run_case(execute_case)
