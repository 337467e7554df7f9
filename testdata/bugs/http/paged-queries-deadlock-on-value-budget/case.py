"""Concurrent requests to a paged /all route together exceed the node's budget for decoded bodies. They must take turns, and all succeed."""
import collections, concurrent.futures

from harness import IS_CONTROL, report_result, wait_or_raise
from harness.services.gateway import Cluster, set_up_case

REQUEST_COUNT, FILTERS = 40, [{"ID": index} for index in range(20_000)]

def send_query(_=None):
    try:
        return cluster.send_request("node-1", "POST", "/queries/booking.count_filters/all", FILTERS, timeout=30)[0]
    except OSError:
        return "timeout"

set_up_case()
with Cluster(2) as cluster, concurrent.futures.ThreadPoolExecutor(REQUEST_COUNT) as executor:
    cluster.start_nodes([2 if IS_CONTROL else 1] * 3)
    wait_or_raise(lambda: send_query() == 200, 30, "a single request succeeds")
    report_result({200: REQUEST_COUNT}, dict(collections.Counter(executor.map(send_query, range(REQUEST_COUNT)))))
