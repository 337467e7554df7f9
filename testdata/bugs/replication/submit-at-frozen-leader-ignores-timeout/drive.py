"""Freezes the file system of a leader, and submits a call there, for which HTTP has a timeout of 15 s.

Each node has its own ext4 volume. The control freezes that of the other follower.
"""
import os, subprocess, threading, time
from cluster import IS_CONTROL, Cluster, report_result

FREEZE_SECONDS = 25


def run_command(*arguments):
    subprocess.run(arguments, check=True)


with Cluster() as cluster:
    done_times = []

    def submit_order(node, order_id):
        try:
            if cluster.send_request(node, "POST", "/calls/booking.charge", order_id, key=order_id)[0] in (200, 202, 503):
                done_times.append(time.monotonic())
        except OSError:
            pass  # The script has killed the node.

    for node in cluster.nodes:  # The end of the mount namespace releases the volumes.
        os.makedirs(f"data/{node}")
        run_command("truncate", "-s", "400M", f"{node}.img")
        run_command("mkfs.ext4", "-q", "-b", "4096", f"{node}.img")
        run_command("mount", "-o", "loop", f"{node}.img", f"data/{node}")
    cluster.start_nodes()
    time.sleep(3)  # The instance may move once after the start.
    leader = next(node for node in cluster.nodes if cluster.count_kernels(node))
    gateway, other_follower = [node for node in cluster.nodes if node != leader]
    submit_order(gateway, "first-order")
    done_times.pop()
    time.sleep(2)
    volume = f"data/{other_follower if IS_CONTROL else leader}"
    if not os.path.ismount(volume):
        raise RuntimeError(f"{volume} is not a mount point")
    run_command("fsfreeze", "--freeze", volume)
    try:
        request = threading.Thread(target=submit_order, args=(leader, "second-order"), daemon=True)
        request.start()
        request.join(FREEZE_SECONDS)
        answer_count = len(done_times)
    finally:
        run_command("fsfreeze", "--unfreeze", volume)
report_result("1 answers", f"{answer_count} answers")
