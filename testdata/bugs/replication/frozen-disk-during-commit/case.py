"""Freezes the file system of a leader whose commits wait for their majority, and then lets the followers acknowledge them.

No thread may wait in a page fault, where it would stop the whole process at the next garbage collection. The control freezes nothing.
"""
import contextlib, itertools, pathlib, signal, time

from harness import IS_CONTROL, report_result
from harness.disks import Volume
from harness.processes import start_thread
from harness.services.gateway import Cluster, set_up_case

set_up_case()


def count_faulting_threads(process):
    count = 0
    for path in pathlib.Path(f"/proc/{process.pid}/task").glob("*/stack"):
        with contextlib.suppress(OSError):
            stack = path.read_text()
            count += "percpu_rwsem_wait" in stack and "page_mkwrite" in stack
    return count


with Cluster(24) as cluster:
    volumes = {node: Volume(node, f"data/{node}", 1500) for node in cluster.nodes}
    cluster.start_nodes()
    time.sleep(3)  # The instances may move once after the start.
    leader, keys, end_time = cluster.wait_for_leader(20), itertools.count(), time.monotonic() + 3
    followers = [cluster.processes[node] for node in cluster.nodes if node != leader]

    def submit_calls():
        while time.monotonic() < end_time:
            cluster.run_operation(leader, "submit", key=next(keys))

    clients = [start_thread(submit_calls) for _ in range(12)]
    time.sleep(1)
    for follower in followers:
        follower.send_signal(signal.SIGSTOP)
    time.sleep(0.05)  # The leader syncs its own log meanwhile.
    with contextlib.nullcontext() if IS_CONTROL else volumes[leader].freeze():
        for follower in followers:
            follower.send_signal(signal.SIGCONT)
        time.sleep(3)
        thread_count = count_faulting_threads(cluster.processes[leader])
    for client in clients:
        client.join()
report_result({"threads_in_page_fault": 0}, {"threads_in_page_fault": thread_count})
