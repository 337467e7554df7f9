"""A new leader gets 75 queries a second, each with a handler of 750 ms, a timeout of 1 s and a response of a few bytes.
CONTROL=1 first sends 40 queries at a lower rate."""
import time

from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()
QUERY_COUNT = 1200

with Cluster() as cluster:
    cluster.start_nodes()
    time.sleep(4)  # The instance may move once after the start.
    leader = next(node for node in cluster.nodes if cluster.count_kernels(node))
    if IS_CONTROL:
        cluster.run_operation(leader, "run_queries", query_count=40, interval_ms=100)
    reply = cluster.run_operation(leader, "run_queries", query_count=QUERY_COUNT, interval_ms=13)
print(reply)
expected = f"over half of {QUERY_COUNT} queries succeed"
report_result(expected, expected if reply["value"] > QUERY_COUNT // 2 else f"{reply['value']} queries succeed")
