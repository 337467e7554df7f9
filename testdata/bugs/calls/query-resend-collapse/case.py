"""Closed-loop clients query a document of 1 MB at a node that does not run the instance, over a link without loss.

The link carries one response for each client in 2 s, and the timeout is 5 s. The control saturates the same link with fewer
clients, whose responses take 0.3 s, which is below the resend timeout of 0.5 s.
"""
import os, subprocess, threading, time

from harness import IS_CONTROL, report_result
from harness.processes import read_memory_mib
from harness.services.gateway import Cluster, set_up_case

set_up_case()
LINK_MEGABITS = int(os.environ.get("LINK_MEGABITS", 200))
LOAD_SECONDS, WARMUP_SECONDS = int(os.environ.get("LOAD_SECONDS", 40)), 20
CLIENT_COUNT = int(LINK_MEGABITS / 8 * (0.3 if IS_CONTROL else 2))


def limit_link_rate():
    """Limits the traffic of the nodes' ports 7001 to 7003. HTTP is not limited."""
    commands = ["qdisc add dev lo root handle 1: htb", f"class add dev lo parent 1: classid 1:1 htb rate {LINK_MEGABITS}mbit burst 256k cburst 256k quantum 65536"]
    commands += [f"filter add dev lo parent 1: protocol ip u32 match ip {side} 7000 0xfffc flowid 1:1" for side in ("sport", "dport")]
    for command in commands:
        subprocess.run(["tc", *command.split()], check=True)


with Cluster() as cluster:
    limit_link_rate()
    cluster.start_nodes()
    time.sleep(3)  # The instance may move once after the start.
    leader = next(node for node in cluster.nodes if cluster.count_kernels(node))
    gateway = next(node for node in cluster.nodes if node != leader)
    outcomes, start_time = [], time.monotonic()

    def run_client():
        while time.monotonic() - start_time < LOAD_SECONDS:
            is_successful = "value" in cluster.run_operation(gateway, "get_document")
            outcomes.append((time.monotonic() - start_time, is_successful))

    clients = [threading.Thread(target=run_client, daemon=True) for _ in range(CLIENT_COUNT)]
    for client in clients:
        client.start()
    for second in range(10, LOAD_SECONDS + 1, 10):
        time.sleep(max(0, start_time + second - time.monotonic()))
        window = [is_successful for elapsed, is_successful in outcomes if elapsed > second - 10]
        print(f"{second} s: {sum(window)} of {len(window)} queries succeeded; the leader has {read_memory_mib(cluster.processes[leader], 'VmRSS')} MiB")
    for client in clients:
        client.join()
    print(f"{CLIENT_COUNT} clients, {len(outcomes)} queries, {cluster.run_operation(leader, 'count_executions')['value']} executions of the handler")
measured = [is_successful for elapsed, is_successful in outcomes if elapsed > WARMUP_SECONDS]
expected = f"after {WARMUP_SECONDS} s, at least 90% of the queries succeed"
report_result(expected, expected if sum(measured) >= 0.9 * len(measured) > 0 else f"{sum(measured)} of {len(measured)} succeed")
