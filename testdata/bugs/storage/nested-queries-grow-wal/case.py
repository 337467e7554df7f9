"""Eight clients run a query of 40 ms whose handler runs another query on the same instance, while a writer overwrites one row. There is no fault.
With CONTROL=1, the handler runs no other query."""
import glob, os, time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()
MAX_WAL_MEBIBYTES = 64  # The first pause is at 16 MiB, so this allows for two that fail.

with Cluster(1) as cluster, ThreadPoolExecutor() as executor:
    cluster.start_nodes()
    leader = cluster.wait_for_leader(30)
    load, wal_mebibytes = executor.submit(cluster.run_operation, leader, "run_load", is_nested=not IS_CONTROL), 0
    while not load.done():
        wal_mebibytes = max(wal_mebibytes, *(os.path.getsize(path) >> 20 for path in glob.glob(f"data/{leader}/**/*-wal", recursive=True)))
        time.sleep(0.05)
    print(f"largest WAL: {wal_mebibytes} MiB; slowest query: {max(load.result()['value']):.2f} s")
    report_result({"is_wal_bounded": True}, {"is_wal_bounded": wal_mebibytes < MAX_WAL_MEBIBYTES})
