"""Three containers share one directory of the host's /dev/shm, and each mounts its own volume at the same path."""
import os, time

from harness import IS_CONTROL, report_result, wait_until
from harness.services.ledger import INSTANCE, Cluster, set_up_case

set_up_case()


def start_container(cluster, node):
    """The control gives each container its own directory of /dev/shm."""
    shm_directory = f"/dev/shm/{node if IS_CONTROL else 'callkernel'}"
    os.makedirs(shm_directory, exist_ok=True)
    cluster.start_node(node, os.path.abspath("data"), {"data": cluster.get_data_directory(node), "/dev/shm": shm_directory})
    if not wait_until(lambda: "value" in cluster.send_request(node, "/stats"), 20):
        raise RuntimeError(f"{node} has not started")


def count_proofs():
    return sum(len(names) for _, _, names in os.walk("/dev/shm"))


def try_commit(cluster):
    return any("value" in cluster.send_steps(node, INSTANCE, "update", ["INSERT INTO items VALUES (1)"], 1) for node in cluster.processes)


os.mkdir("data")
with Cluster() as cluster:
    for node in cluster.nodes:
        start_container(cluster, node)
    cluster.run_steps(cluster.wait_for_stable_leaders()[INSTANCE], INSTANCE, "migrate", ["CREATE TABLE items (value)"], 30)
    time.sleep(1)
    for node in cluster.nodes:
        cluster.kill_node(node)
    print("proof files after SIGKILL of all nodes:", count_proofs())
    start_container(cluster, "node-1")
    print("proof files after the start of node-1:", count_proofs())
    start_container(cluster, "node-2")
    start_time = time.monotonic()
    has_committed = wait_until(lambda: try_commit(cluster), 20)
    print(f"waited {time.monotonic() - start_time:.1f} s; problem of node-2: {[replica.get('problem') for replica in cluster.list_replicas('node-2')]}")
report_result("2 of 3 nodes commit", "2 of 3 nodes commit" if has_committed else "no commit within 20 s")
