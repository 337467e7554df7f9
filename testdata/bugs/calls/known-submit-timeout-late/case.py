"""Submits calls with a timeout of 100 ms while the packets to the other nodes of the service stall for 0.7 s. CONTROL=1 has no stall."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, report_verdict
from harness.network import restore_network
from harness.services.call_trees import Cluster, set_up_case

set_up_case()


def submit_call(name, timeout_ms=100):
    request = {"name": name, "method": "ledger.short", "routing_key": name, "timeout_ms": timeout_ms}
    answer = cluster.send_operation("front-0", "submit_and_wait", 20000, key=name, request=request)
    return name, time.time() - answer["duration"] + timeout_ms / 1000  # An upper bound of the deadline.


with Cluster() as cluster, ThreadPoolExecutor(16) as pool:
    deadlines = {}
    for round_number in range(3):
        time.sleep(3)
        list(pool.map(submit_call, [f"w{round_number}x{index}" for index in range(32)], [0] * 32))  # Opens all connections.
        if not IS_CONTROL:
            cluster.block_links(["front-0"], ["front-1", "front-2"], is_symmetric=False)
        pending = pool.map(submit_call, [f"c{round_number}x{index}" for index in range(16)])
        time.sleep(0.7)
        restore_network()
        deadlines.update(pending)
    assert cluster.wait_until_healthy(20)
    delays = [row[4] - deadlines[row[1]] for instance, node in cluster.get_leaders().items() if instance.startswith("ledger")
              for row in cluster.send_operation(node, "dump", instance=instance)["rows"] if row[0] == "effect" and row[1] in deadlines]
late_count = sum(delay > 0.3 for delay in delays)
report_verdict(not late_count, f"none of {len(deadlines)} handlers runs over 0.3 s after its deadline",
               f"{late_count} do, by up to {max([0, *delays]):.2f} s")
