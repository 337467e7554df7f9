"""The refunds of 40 cancelled bookings fail. The refunds of 20,000 others then wait for the next day. In the control, those are done at once."""
from cluster import IS_CONTROL, wait_until
from connector_cluster import run_case
from refunds import book_and_cancel, count_reported_refunds, wait_for_failed_refunds

FAILED_COUNT = 40


def execute_case(cluster):
    book_and_cancel(cluster, "refused", count=FAILED_COUNT)
    wait_for_failed_refunds(cluster, FAILED_COUNT)
    wait_until("status reports each failed refund", lambda: count_reported_refunds(cluster, True) == FAILED_COUNT)
    for batch in range(20):
        book_and_cancel(cluster, f"accepted-{batch}-", "" if IS_CONTROL else "next-day", 1000)
    wait_for_failed_refunds(cluster, FAILED_COUNT)
    return FAILED_COUNT, count_reported_refunds(cluster)


run_case(execute_case)
