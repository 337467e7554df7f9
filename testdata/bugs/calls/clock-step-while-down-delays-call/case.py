"""The nodes exit while a call is in its backoff after a rejection. Their clocks step back by an hour, and they start with the missing
handler. The control has an offset of 0."""
import contextlib, time

from harness import IS_CONTROL, report_result, wait_or_raise
from harness.clock import set_clock_offset
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_nodes()
    for process in cluster.processes.values():
        set_clock_offset(process, 0 if IS_CONTROL else 3600)
    for index in range(5):  # Most of the time of each call is backoff.
        assert cluster.run_operation("node-1", "submit", key=f"order-{index}")["value"]
        time.sleep(0.3)
    time.sleep(4)
    for node in cluster.nodes:
        cluster.kill_node(node)
    cluster.start_nodes(releases=(2, 2, 2))
    with contextlib.suppress(TimeoutError):
        wait_or_raise(lambda: cluster.count_effects("charge") == 5, 15)
    charge_count = cluster.count_effects("charge")
report_result("5 charges within 15 s", f"{charge_count} charges within 15 s")
