"""Both followers get a release whose Migrate never returns, and the leader restarts with the old one. The control deploys the old one."""
import contextlib, os, shutil, time

from harness import IS_CONTROL, HarnessError, report_result, wait_or_raise
from harness.processes import read_log
from harness.services.gateway import Cluster, set_up_case

set_up_case()
TIMEOUT = 75  # A blocked Update causes a failover after 30 s, and two nodes have the release.

with Cluster() as cluster:
    cluster.start_nodes()
    time.sleep(4)  # The instance may move once after the start.
    leader = cluster.wait_for_leader(20)
    followers = [node for node in cluster.nodes if node != leader]
    cluster.kill_node(leader)
    os.rename("bin/service", "bin/old-service")
    shutil.copy("bin/old-service", "bin/service")
    with open("bin/service", "ab") as executable:  # A release has its own executable.
        executable.write(b"release 2")
    for node in followers:
        cluster.kill_node(node)
        cluster.start_node(node, 1 if IS_CONTROL else 2)
    wait_or_raise(lambda: IS_CONTROL or any("the migration is blocked" in read_log(node) for node in followers), 60)
    os.replace("bin/old-service", "bin/service")
    cluster.start_node(leader)

    def run_query():
        with contextlib.suppress(OSError, HarnessError):
            return cluster.count_effects("key") == 0

    is_available = False
    with contextlib.suppress(TimeoutError):
        is_available = wait_or_raise(run_query, TIMEOUT)
report_result(f"a query succeeds within {TIMEOUT} s: True", f"a query succeeds within {TIMEOUT} s: {is_available}")
