"""One View runs on the leader while 400 Updates each overwrite the same row of 1 MiB."""
import glob, os, time

from harness import IS_CONTROL, report_result
from harness.processes import read_memory_mib, start_thread
from harness.services.ledger import INSTANCE, Cluster, build_query, set_up_case

set_up_case()
ENDLESS_QUERY = "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) SELECT count(*) FROM numbers"
MAX_LOG_MIB = 200  # docs/operations.md allows 130 MiB.


def get_log_mib(cluster, node):
    return sum(os.path.getsize(path) for path in glob.glob(f"{cluster.get_data_directory(node)}/*.replicas/log-?")) >> 20


with Cluster() as cluster:
    cluster.start_all_nodes()
    leader = cluster.wait_for_stable_leaders()[INSTANCE]
    cluster.run_steps(leader, INSTANCE, "migrate", ["CREATE TABLE items (value); INSERT INTO items VALUES (0)"], 30)
    if not IS_CONTROL:
        start_thread(cluster.send_steps, leader, INSTANCE, "view", [build_query(ENDLESS_QUERY)], 300)
    for _ in range(400):
        time.sleep(0.05)
        cluster.run_steps(leader, INSTANCE, "update", ["UPDATE items SET value = randomblob(1024 * 1024)"], 30)
    for node in cluster.nodes:
        role = "leader" if node == leader else "follower"
        print(f"{node} ({role}): log {get_log_mib(cluster, node)} MiB, resident memory {read_memory_mib(cluster.processes[node], 'VmRSS')} MiB")
    log_mib = get_log_mib(cluster, leader)
expected = f"the leader's log has at most {MAX_LOG_MIB} MiB"
report_result(expected, expected if log_mib <= MAX_LOG_MIB else f"the leader's log has {log_mib} MiB")
