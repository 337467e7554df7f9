"""An instance with 50,000 open calls, which wait for a signal and have left memory, starts to drain. The control omits the drain."""
import threading, time

from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()
GROWTH_LIMIT_MIB = 20

with Cluster() as cluster:
    cluster.start_nodes()
    time.sleep(4)  # The instance may move once after the start.
    leader = next(node for node in cluster.nodes if cluster.count_kernels(node))
    for _ in range(25):
        assert "value" in (reply := cluster.run_operation(leader, "add_calls")), reply
    time.sleep(25)  # The runs start, and leave memory after 5 s.
    initial_mib = cluster.run_operation(leader, "measure_heap")["value"]
    drain_thread = threading.Thread(target=lambda: print("Drain:", cluster.run_operation(leader, "drain")), daemon=True)
    if not IS_CONTROL:
        drain_thread.start()
        drain_thread.join(0.2)
        assert drain_thread.is_alive(), "Drain has returned instead of waiting for the open calls"
    peak_mib, deadline = 0, time.monotonic() + 8
    while time.monotonic() < deadline:
        peak_mib = max(peak_mib, cluster.run_operation(leader, "measure_heap")["value"])
print(f"live heap: {initial_mib} MiB before, then up to {peak_mib} MiB")
expected = f"the live heap grows by less than {GROWTH_LIMIT_MIB} MiB"
report_result(expected, expected if peak_mib - initial_mib < GROWTH_LIMIT_MIB else f"it grows by {peak_mib - initial_mib} MiB")
