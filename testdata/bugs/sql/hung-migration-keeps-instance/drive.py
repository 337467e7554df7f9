"""Both followers get a release whose Migrate never returns, and the leader restarts with the old one. The control deploys the old one."""
import contextlib, os, pathlib, shutil, time
from cluster import IS_CONTROL, Cluster, report_result, wait_until

TIMEOUT = 75  # A blocked Update causes a failover after 30 s, and two nodes have the release.

with Cluster() as cluster:
    cluster.start_nodes()
    time.sleep(4)  # The instance may move once after the start.
    leader = wait_until(lambda: next((node for node in cluster.nodes if cluster.count_kernels(node)), None), 20)
    followers = [node for node in cluster.nodes if node != leader]
    cluster.kill_node(leader)
    os.rename("bookingnode", "old-bookingnode")
    shutil.copy("old-bookingnode", "bookingnode")
    with open("bookingnode", "ab") as executable:  # A release has its own executable.
        executable.write(b"release 2")
    for node in followers:
        cluster.kill_node(node)
        cluster.start_node(node, 1 if IS_CONTROL else 2)
    wait_until(lambda: IS_CONTROL or any("the migration is blocked" in pathlib.Path(f"{node}.log").read_text() for node in followers), 60)
    os.replace("old-bookingnode", "bookingnode")
    cluster.start_node(leader)

    def run_query():
        with contextlib.suppress(OSError, RuntimeError):
            return cluster.count_effects("key") == 0

    is_available = False
    with contextlib.suppress(TimeoutError):
        is_available = wait_until(run_query, TIMEOUT)
report_result(f"a query succeeds within {TIMEOUT} s: True", f"a query succeeds within {TIMEOUT} s: {is_available}")
