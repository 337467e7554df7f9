"""Freezes the file system of a leader that has been idle for IDLE_SECONDS, and then submits a call at a follower each second.

Each node has its own ext4 volume. The control freezes that of the other follower.
"""
import os, threading, time

from harness import IS_CONTROL, report_result
from harness.disks import Volume
from harness.services.gateway import Cluster, set_up_case

set_up_case()
IDLE_SECONDS = float(os.environ.get("IDLE_SECONDS", 2))
FREEZE_SECONDS = 45  # It exceeds the 30 s after which a blocked writer causes a failover.


with Cluster() as cluster:
    done_times = []

    def submit_order(node, order_id):
        try:
            if cluster.send_request(node, "POST", "/calls/booking.charge?wait=10s", order_id, key=order_id)[0] == 200:
                done_times.append(time.monotonic())
        except OSError:
            pass  # The script has killed the node.

    volumes = {node: Volume(node, f"data/{node}", 400) for node in cluster.nodes}
    cluster.start_nodes()
    time.sleep(3)  # The instance may move once after the start.
    leader = next(node for node in cluster.nodes if cluster.count_kernels(node))
    gateway, other_follower = [node for node in cluster.nodes if node != leader]
    submit_order(gateway, "first-order")
    done_times.pop()
    time.sleep(IDLE_SECONDS)
    with volumes[other_follower if IS_CONTROL else leader].freeze():
        start_time = time.monotonic()
        for index in range(FREEZE_SECONDS):
            threading.Thread(target=submit_order, args=(gateway, f"order-{index}"), daemon=True).start()
            time.sleep(1)
            if done_times:
                break
        outage_seconds = done_times[0] - start_time if done_times else None
        log_line_count = sum(len(open(f"{node}.log").readlines()) for node in cluster.nodes)
print(f"seconds until the first call was done: {outage_seconds}; log lines of all nodes: {log_line_count}")
expected = "a call is done within 5 s"
if outage_seconds is None:
    report_result(expected, f"no call is done within {FREEZE_SECONDS} s")
report_result(expected, expected if outage_seconds <= 5 else f"the first call is done after {outage_seconds:.0f} s")
