"""Freezes the file system of a leader that gets queries, and Submits with a timeout of 100 ms. Each Submit must return within 4 s.

Each node has its own ext4 volume. The fault depends on the writers' positions, so it is repeated. The control freezes nothing.
"""
import contextlib, itertools, os, pathlib, subprocess, threading, time
from cluster import IS_CONTROL, Cluster, report_result, wait_until

FREEZE_SECONDS, LATENCY_LIMIT_SECONDS, FREEZE_COUNT = 7, 4, 4 if IS_CONTROL else 12


def run_command(*arguments):
    subprocess.run(arguments, check=True)


def list_blocked_threads(process):
    """Returns the kernel stack of each thread of process that waits for a frozen file system."""
    stacks = []
    for path in pathlib.Path(f"/proc/{process.pid}/task").glob("*/stack"):
        with contextlib.suppress(OSError):
            if "percpu_rwsem_wait" in (stack := path.read_text()):
                stacks.append([line.split()[1].split("+")[0] for line in stack.splitlines()])
    return stacks


with Cluster(24) as cluster:
    for node in cluster.nodes:  # The end of the mount namespace releases the volumes.
        os.makedirs(f"data/{node}")
        run_command("truncate", "-s", "1500M", f"{node}.img")
        run_command("mkfs.ext4", "-q", "-b", "4096", f"{node}.img")
        run_command("mount", "-o", "loop", f"{node}.img", f"data/{node}")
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
        leader = wait_until(lambda: next((node for node in cluster.nodes if cluster.count_kernels(node)), None), 20)
        end_time, volume = time.monotonic() + FREEZE_SECONDS, f"data/{leader}"
        clients = [threading.Thread(target=send_requests, args=(leader, index % 2, end_time), daemon=True) for index in range(12)]
        for client in clients:
            client.start()
        time.sleep(0.5)
        if not os.path.ismount(volume):
            raise RuntimeError(f"{volume} is not a mount point")
        if not IS_CONTROL:
            run_command("fsfreeze", "--freeze", volume)
            try:
                time.sleep(FREEZE_SECONDS)
                print(f"blocked threads of {leader}:", *list_blocked_threads(cluster.processes[leader]), sep="\n    ")
            finally:
                run_command("fsfreeze", "--unfreeze", volume)
        for client in clients:
            client.join()
        print(f"longest Submit: {max(latencies):.1f} s")
        if max(latencies) > LATENCY_LIMIT_SECONDS:
            break
expected = f"every Submit returns within {LATENCY_LIMIT_SECONDS} s"
report_result(expected, expected if max(latencies) <= LATENCY_LIMIT_SECONDS else f"a Submit returned after {max(latencies):.1f} s")
