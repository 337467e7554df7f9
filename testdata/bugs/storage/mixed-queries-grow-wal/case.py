"""Sixteen clients run a query of 350 ms on one instance, while a writer overwrites one row. Half of them run it from a query handler
of another instance. There is no fault. With CONTROL=1, all run it directly."""
import glob, os, time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()
MAX_WAL_MEBIBYTES = 100  # The first pause is at 16 MiB, and each one that fails doubles that limit.

with Cluster(2) as cluster, ThreadPoolExecutor() as executor:
    cluster.start_nodes()
    leader = cluster.wait_for_leader(30)
    load, wal_mebibytes = executor.submit(cluster.run_operation, leader, "run_load", is_nested=not IS_CONTROL), 0
    while not load.done():
        wal_mebibytes = max(wal_mebibytes, *(os.path.getsize(path) >> 20 for path in glob.glob(f"data/{leader}/**/*-wal", recursive=True)))
        time.sleep(0.05)
    if "error" in load.result():
        raise RuntimeError(f"run_load failed: {load.result()['error']}")
    print(f"largest WAL: {wal_mebibytes} MiB; slowest query: {max(load.result()['value']):.2f} s")
    report_result({"is_wal_bounded": True}, {"is_wal_bounded": wal_mebibytes < MAX_WAL_MEBIBYTES})
