"""A follower sends 64 concurrent queries whose responses of 16 MiB exceed MaxPayloadBytes. The control sends them 4 at a time.

SMALL_QUERY_COUNT queries with responses of one byte precede them."""
import collections, concurrent.futures, os, time

from harness import IS_CONTROL, report_result
from harness.processes import read_memory_mib
from harness.services.gateway import Cluster, set_up_case

set_up_case()
QUERY_COUNT, RESPONSE_BYTES, GROWTH_LIMIT_MIB = 64, 16 << 20, 1200

with Cluster() as cluster:
    def run_queries(query_count, concurrency, byte_count):
        """Returns the number of replies by error code."""
        with concurrent.futures.ThreadPoolExecutor(concurrency) as pool:
            replies = pool.map(lambda _: cluster.run_operation(follower, "run_query", byte_count=byte_count), range(query_count))
            return collections.Counter(reply.get("code", "ok") for reply in replies)

    cluster.start_nodes()
    time.sleep(4)  # The instance may move once after the start.
    follower = next(node for node in cluster.nodes if not cluster.count_kernels(node))
    run_queries(int(os.environ.get("SMALL_QUERY_COUNT", 0)), QUERY_COUNT, 1)
    initial_mib = {node: read_memory_mib(cluster.processes[node], "VmHWM") for node in cluster.nodes}
    burst = concurrent.futures.ThreadPoolExecutor().submit(run_queries, QUERY_COUNT, 4 if IS_CONTROL else QUERY_COUNT, RESPONSE_BYTES)
    growth_mib, is_done = 0, False
    while not is_done and growth_mib < GROWTH_LIMIT_MIB:  # The nodes are killed at the limit, which spares the host.
        is_done = bool(concurrent.futures.wait([burst], 0.02).done)
        growth_mib = max(read_memory_mib(cluster.processes[node], "VmHWM") - initial_mib[node] for node in cluster.nodes)
    codes = burst.result() if is_done else {}
print(f"replies: {dict(codes)}; growth of the peak RSS: {growth_mib} MiB")
assert growth_mib >= GROWTH_LIMIT_MIB or codes["payload_too_large"] == QUERY_COUNT, codes
expected = f"each node grows by less than {GROWTH_LIMIT_MIB} MiB"
report_result(expected, expected if growth_mib < GROWTH_LIMIT_MIB else f"a node grows by {growth_mib} MiB")
