"""One node of three gets release 2. Its first Migrate stores SchemaVersion 2, so the other nodes can no longer run the instance.
Its second Migrate runs no SQL for 25 s. The control keeps the executable, and selects release 2 by its flag alone."""
import os, pathlib, re, shutil, time
from cluster import IS_CONTROL, Cluster, report_result, wait_until


def list_events(node):
    return re.findall(r"download: (\w+)", pathlib.Path(f"{node}.log").read_text())


with Cluster(3) as cluster:
    cluster.start_nodes()
    wait_until(lambda: all(cluster.count_kernels(node) == 1 for node in cluster.nodes), 30)
    if not IS_CONTROL:
        shutil.copy("bookingnode", "next-bookingnode")
        with open("next-bookingnode", "ab") as executable:  # A release has its own executable.
            executable.write(b"release 2")
        os.replace("next-bookingnode", "bookingnode")
    node = cluster.nodes[0]
    cluster.kill_node(node)
    cluster.start_node(node, 2)
    wait_until(lambda: list_events(node), 30)
    start_time = time.monotonic()
    wait_until(lambda: "finished" in list_events(node), 240)
    print(f"events={list_events(node)}; the first migration finished after {time.monotonic() - start_time:.0f} s")
report_result("aborted migrations: 0", f"aborted migrations: {list_events(node).count('aborted')}")
