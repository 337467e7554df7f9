"""A View keeps the leader's WAL from being checkpointed, while 50 commits of 1 MB extend it to three regions of the WAL index. `backup --database`
must copy the healthy file. The control commits 20 MB, which need only two regions."""
import os, time

from harness import IS_CONTROL, report_result, require_condition
from harness.cli import run_callkernel
from harness.processes import start_thread
from harness.services.ledger import INSTANCE, Cluster, build_query, set_up_case

COMMIT_COUNT = 20 if IS_CONTROL else 50

set_up_case()
with Cluster() as cluster:
    cluster.start_all_nodes()
    leader = cluster.wait_for_stable_leaders()[INSTANCE]
    path = cluster.get_database_path(leader, INSTANCE)
    cluster.run_steps(leader, INSTANCE, "migrate", ["CREATE TABLE documents (content BLOB)"])
    start_thread(cluster.send_steps, leader, INSTANCE, "view", [build_query("SELECT count(*) FROM documents"), {"sleep_ms": 120_000}], 130)
    time.sleep(1)
    for _ in range(COMMIT_COUNT):
        cluster.run_steps(leader, INSTANCE, "update", ["INSERT INTO documents VALUES (randomblob(1000000))"])
    require_condition(os.path.getsize(f"{path}-wal") > COMMIT_COUNT * 1_000_000, "the WAL has every commit")
    results = [run_callkernel("backup", "--database", path, f"backup-{index}.db", is_printed=True) for index in range(3)]
report_result([0, 0, 0], [result.returncode for result in results])
