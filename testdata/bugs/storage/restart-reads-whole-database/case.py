"""All processes are killed and start again. The bytes that the leader reads before its first commit stand for the outage, which depends on the machine."""
import os, time

from harness import IS_CONTROL, report_result, wait_until
from harness.services.ledger import Cluster, set_up_case

set_up_case()
DATABASE_MIB = 32 if IS_CONTROL else int(os.environ.get("DATABASE_MIB", 400))
MAX_READ_MIB = 300

with Cluster() as cluster:
    def commit_on_any_node(sql, timeout):
        return next((node for node in cluster.nodes if "value" in cluster.send_steps(node, instance, "update", [sql], timeout)), None)

    def run_update(sql, timeout=1):
        if node := wait_until(lambda: commit_on_any_node(sql, timeout), 60):
            return node
        raise TimeoutError(f"{sql!r} did not commit within 60 s")

    cluster.start_all_nodes()
    instance, = cluster.wait_for_stable_leaders()
    run_update("CREATE TABLE IF NOT EXISTS archive (data)")
    for _ in range(DATABASE_MIB // 16):
        run_update("INSERT INTO archive VALUES (zeroblob(16 << 20))", 30)
    for node in cluster.nodes:  # A clean restart leaves no large entry to replay.
        cluster.stop_node(node)
        cluster.start_node(node)
        cluster.wait_for_stable_leaders(stable_seconds=1)
    for node in cluster.nodes:
        cluster.kill_node(node)
    start_time = time.monotonic()
    cluster.start_all_nodes()
    leader = run_update("INSERT INTO archive VALUES (1)")
    with open(f"/proc/{cluster.processes[leader].pid}/io") as file:
        read_mib = int(file.readline().split()[1]) >> 20
    print(f"{leader} committed after {time.monotonic() - start_time:.1f} s, and had read {read_mib} MiB")
report_result("the reads are bounded", "the reads are bounded" if read_mib < MAX_READ_MIB else "the whole database is read")
