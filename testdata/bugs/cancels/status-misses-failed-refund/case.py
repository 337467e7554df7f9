"""The refunds of 40 cancelled bookings fail. The refunds of 20,000 others then wait for the next day. In the control, those are done at once."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.connectors import run_case, set_up_case
from harness.services.workflow.scenarios.refunds import book_and_cancel, count_reported_refunds, wait_for_failed_refunds

set_up_case("refunds")
FAILED_COUNT = 40


def execute_case(cluster):
    book_and_cancel(cluster, "refused", count=FAILED_COUNT)
    wait_for_failed_refunds(cluster, FAILED_COUNT)
    wait_or_raise(lambda: count_reported_refunds(cluster, True) == FAILED_COUNT, 30, "status reports each failed refund")
    for batch in range(20):
        book_and_cancel(cluster, f"accepted-{batch}-", "" if IS_CONTROL else "next-day", 1000)
    wait_for_failed_refunds(cluster, FAILED_COUNT)
    return FAILED_COUNT, count_reported_refunds(cluster)


run_case(execute_case)
