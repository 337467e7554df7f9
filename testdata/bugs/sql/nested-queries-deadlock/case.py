"""Clients run a query whose handler runs another query, on two instances without any fault. No query may time out; a refusal with a code is accepted.
With CONTROL=1, each client runs both queries itself."""
import os, time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, report_result, wait_or_raise
from harness.services.gateway import Cluster, set_up_case

set_up_case()
CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", 600))

with Cluster(2) as cluster, ThreadPoolExecutor() as executor:
    cluster.start_nodes()
    wait_or_raise(lambda: sorted(cluster.count_kernels(node) or 0 for node in cluster.nodes) == [0, 1, 1], 30)
    load = executor.submit(cluster.run_operation, cluster.nodes[0], "run_clients", client_count=CLIENT_COUNT, is_nested=not IS_CONTROL)
    max_view_seconds = 0
    while not load.done():
        max_view_seconds = max(max_view_seconds, *(cluster.run_operation(node, "measure_views")["value"] for node in cluster.nodes))
        time.sleep(0.1)
    outcome_counts = load.result()["value"]
    print(f"outcomes: {outcome_counts}; slowest empty View: {max_view_seconds:.2f} s")
    report_result({"timeout_count": 0}, {"timeout_count": outcome_counts.get("timeout", 0) + outcome_counts.get("attempt_timeout", 0)})
