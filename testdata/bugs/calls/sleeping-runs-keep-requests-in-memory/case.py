"""200 runs with requests of 1 MiB sleep for an hour. In the control they wait for a signal."""
import contextlib, time

from harness import IS_CONTROL, report_result, wait_or_raise
from harness.services.gateway import Cluster, set_up_case

set_up_case()
RUN_COUNT, HEAP_LIMIT_MIB = 200, 120

with Cluster() as cluster:
    def measure_heap():
        return cluster.run_operation(leader, "measure_heap")["value"]

    cluster.start_nodes()
    time.sleep(4)  # The instance may move once after the start.
    for index in range(RUN_COUNT):
        assert "value" in (reply := cluster.run_operation("node-1", "submit", key=index, waits_for_signal=IS_CONTROL)), reply
    leader = cluster.wait_for_leader(20)
    time.sleep(3)
    with contextlib.suppress(TimeoutError):
        wait_or_raise(lambda: measure_heap() < HEAP_LIMIT_MIB, 15)
    heap_mib = measure_heap()
print(f"live heap of the leader: {heap_mib} MiB")
report_result(f"below {HEAP_LIMIT_MIB} MiB: True", f"below {HEAP_LIMIT_MIB} MiB: {heap_mib < HEAP_LIMIT_MIB}")
