"""Freezes the file system of a leader that gets queries, and Submits with a timeout of 100 ms. Each Submit must return within 4 s.

Each node has its own ext4 volume. The fault depends on the writers' positions, so it is repeated. The control freezes nothing.
"""
import contextlib, itertools, pathlib, threading, time

from harness import IS_CONTROL, report_result
from harness.disks import Volume
from harness.services.gateway import Cluster, set_up_case

set_up_case()
FREEZE_SECONDS, LATENCY_LIMIT_SECONDS, FREEZE_COUNT = 7, 4, 4 if IS_CONTROL else 12


def list_blocked_threads(process):
    """Returns the kernel stack of each thread of process that waits for a frozen file system."""
    stacks = []
    for path in pathlib.Path(f"/proc/{process.pid}/task").glob("*/stack"):
        with contextlib.suppress(OSError):
            if "percpu_rwsem_wait" in (stack := path.read_text()):
                stacks.append([line.split()[1].split("+")[0] for line in stack.splitlines()])
    return stacks


with Cluster(24) as cluster:
    volumes = {node: Volume(node, f"data/{node}", 1500) for node in cluster.nodes}
    cluster.start_nodes()
    time.sleep(3)  # The instance may move once after the start.
    keys, latencies = itertools.count(), [0]

    def send_requests(node, is_query, end_time):
        while (start_time := time.monotonic()) < end_time:
            if is_query:
                cluster.send_request(node, "POST", "/queries/booking.count_effects", str(next(keys)))
            else:
                cluster.run_operation(node, "submit", key=next(keys))
                latencies.append(time.monotonic() - start_time)

    for _ in range(FREEZE_COUNT):
        cluster.wait_until_ready()
        leader = cluster.wait_for_leader(20)
        end_time = time.monotonic() + FREEZE_SECONDS
        clients = [threading.Thread(target=send_requests, args=(leader, index % 2, end_time), daemon=True) for index in range(12)]
        for client in clients:
            client.start()
        time.sleep(0.5)
        if not IS_CONTROL:
            with volumes[leader].freeze():
                time.sleep(FREEZE_SECONDS)
                print(f"blocked threads of {leader}:", *list_blocked_threads(cluster.processes[leader]), sep="\n    ")
        for client in clients:
            client.join()
        print(f"longest Submit: {max(latencies):.1f} s")
        if max(latencies) > LATENCY_LIMIT_SECONDS:
            break
expected = f"every Submit returns within {LATENCY_LIMIT_SECONDS} s"
report_result(expected, expected if max(latencies) <= LATENCY_LIMIT_SECONDS else f"a Submit returned after {max(latencies):.1f} s")
