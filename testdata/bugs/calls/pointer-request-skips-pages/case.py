"""A query with protocodec is paged over 20 instances of 35 rows each, with the nextPage function of docs/all-instances.md, which sets a
field of its request and returns it. RunOnAllAt and the route /all must yield every row, or an error. The control copies the request."""
from harness import IS_CONTROL, report_result, wait_or_raise
from harness.services.gateway import Cluster, set_up_case

set_up_case()
INSTANCE_COUNT, ROWS_PER_INSTANCE = 20, 35


def count_rows_in_process():
    """Returns None after an error."""
    return cluster.run_operation("node-1", "count_bookings").get("value")


def count_rows_over_http():
    """Returns None after an error."""
    row_count, query_string = 0, ""
    while True:
        status_code, page = cluster.send_request("node-1", "POST", f"/queries/booking.list/all{query_string}", {})
        if status_code != 200:
            return None
        row_count += sum(len(entry["response"]) for entry in page["responses"])
        if not page["next_cursor"]:
            return row_count
        query_string = f"?cursor={page['next_cursor']}"


with Cluster(INSTANCE_COUNT) as cluster:
    cluster.start_nodes([2 if IS_CONTROL else 1] * 3)
    row_counts = [wait_or_raise(count_rows, 60, "every instance answers") for count_rows in (count_rows_in_process, count_rows_over_http)]
    report_result([INSTANCE_COUNT * ROWS_PER_INSTANCE] * 2, row_counts)
