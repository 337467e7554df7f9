"""One node of three gets release 2. Its first Migrate stores SchemaVersion 2, so the other nodes can no longer run the instance.
Its second Migrate runs no SQL for 25 s. The control keeps the executable, and selects release 2 by its flag alone."""
import os, re, shutil, time

from harness import IS_CONTROL, report_result, wait_or_raise
from harness.processes import read_log
from harness.services.gateway import Cluster, set_up_case

set_up_case(has_own_main=True)


def list_events(node):
    return re.findall(r"download: (\w+)", read_log(node))


with Cluster(3) as cluster:
    cluster.start_nodes()
    wait_or_raise(lambda: all(cluster.count_kernels(node) == 1 for node in cluster.nodes), 30)
    if not IS_CONTROL:
        shutil.copy("bin/service", "bin/next-service")
        with open("bin/next-service", "ab") as executable:  # A release has its own executable.
            executable.write(b"release 2")
        os.replace("bin/next-service", "bin/service")
    node = cluster.nodes[0]
    cluster.kill_node(node)
    cluster.start_node(node, 2)
    wait_or_raise(lambda: list_events(node), 30)
    start_time = time.monotonic()
    wait_or_raise(lambda: "finished" in list_events(node), 240)
    print(f"events={list_events(node)}; the first migration finished after {time.monotonic() - start_time:.0f} s")
report_result("aborted migrations: 0", f"aborted migrations: {list_events(node).count('aborted')}")
