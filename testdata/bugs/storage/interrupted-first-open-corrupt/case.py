"""A node of three opens an existing SQLite database with free pages, and is killed just after the rebuild has removed its journal."""
import os, sqlite3, time

from harness import IS_CONTROL, report_result, wait_until
from harness.processes import read_log
from harness.services.ledger import Cluster, build_query, set_up_case

set_up_case()
NODE = INSTANCE = "node-1"


def spin_until(is_satisfied):
    deadline = time.monotonic() + 30
    while not is_satisfied():
        if time.monotonic() > deadline:
            raise RuntimeError("the rebuild has not created and removed a journal within 30 s")


with Cluster(instance_count=0, uses_open=True, volume_mib=250) as cluster:
    path = cluster.get_database_path(NODE, INSTANCE)
    connection = sqlite3.connect(path)
    connection.executescript("""
        CREATE TABLE items AS WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 30000) SELECT n, randomblob(700) FROM numbers;
        DELETE FROM items WHERE n % 3 = 0""")
    connection.close()
    cluster.start_all_nodes()
    if not IS_CONTROL:
        spin_until(lambda: os.path.exists(path + "-journal"))
        spin_until(lambda: not os.path.exists(path + "-journal"))
        cluster.kill_node(NODE)
    for _ in range(3):
        if NODE not in cluster.processes or cluster.processes[NODE].poll() is not None:
            cluster.start_node(NODE)
        if rows := wait_until(lambda: cluster.send_steps(NODE, INSTANCE, "view", [build_query("SELECT count(*) FROM items")]).get("value"), 6):
            break
    else:
        print(read_log(NODE).splitlines()[-1].split('": ')[-1])
report_result("the instance has 20000 rows", f"the instance has {rows[0][0]} rows" if rows else "three starts fail")
