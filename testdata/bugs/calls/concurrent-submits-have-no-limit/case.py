"""A follower forwards 30,000 concurrent SubmitAndWait calls to the leader. The control makes the same calls, 500 at a time."""
import time

from harness import IS_CONTROL, report_result
from harness.processes import read_memory_mib
from harness.services.gateway import Cluster, set_up_case

set_up_case()
CALL_COUNT, GROWTH_LIMIT_MIB = 30_000, 200

with Cluster() as cluster:
    cluster.start_nodes()
    time.sleep(4)  # The instance may move once after the start.
    follower = next(node for node in cluster.nodes if not cluster.count_kernels(node))
    initial_mib = {node: read_memory_mib(cluster.processes[node], "VmHWM") for node in cluster.nodes}
    print(cluster.run_operation(follower, "submit_calls", call_count=CALL_COUNT, concurrency=500 if IS_CONTROL else CALL_COUNT))
    growth_mib = {node: read_memory_mib(cluster.processes[node], "VmHWM") - initial_mib[node] for node in cluster.nodes}
print(f"growth of the peak RSS in MiB: {growth_mib}; {follower} submitted")
is_bounded = all(growth_mib[node] < GROWTH_LIMIT_MIB for node in cluster.nodes if node != follower)
report_result(f"the other nodes grow by less than {GROWTH_LIMIT_MIB} MiB: True", f"the other nodes grow by less than {GROWTH_LIMIT_MIB} MiB: {is_bounded}")
