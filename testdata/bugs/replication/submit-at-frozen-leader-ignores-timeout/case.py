"""Freezes the file system of a leader, and submits a call there, for which HTTP has a timeout of 15 s.

Each node has its own ext4 volume. The control freezes that of the other follower.
"""
import threading, time

from harness import IS_CONTROL, report_result
from harness.disks import Volume
from harness.services.gateway import Cluster, set_up_case

set_up_case()
FREEZE_SECONDS = 25


with Cluster() as cluster:
    done_times = []

    def submit_order(node, order_id):
        try:
            if cluster.send_request(node, "POST", "/calls/booking.charge", order_id, key=order_id)[0] in (200, 202, 503):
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
    time.sleep(2)
    with volumes[other_follower if IS_CONTROL else leader].freeze():
        request = threading.Thread(target=submit_order, args=(leader, "second-order"), daemon=True)
        request.start()
        request.join(FREEZE_SECONDS)
        answer_count = len(done_times)
report_result("1 answers", f"{answer_count} answers")
