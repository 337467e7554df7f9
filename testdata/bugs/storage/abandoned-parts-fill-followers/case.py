"""A migration of 60 MiB fits on the leader's disk, but each follower has only 30 MiB free."""
import glob, os, shutil

from harness import IS_CONTROL, report_result, wait_until
from harness.disks import mount_tmpfs, resize_tmpfs
from harness.services.ledger import INSTANCE, Cluster, set_up_case

set_up_case()
MIGRATION = ("WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 600) "
             "INSERT INTO items SELECT randomblob(100 * 1024) FROM numbers")


def try_commit(cluster):
    return any("value" in cluster.send_steps(node, INSTANCE, "update", ["INSERT INTO items VALUES (1)"], 1) for node in cluster.processes)


with Cluster() as cluster:
    for node in cluster.nodes:
        mount_tmpfs(cluster.get_data_directory(node), 300)
        cluster.start_node(node)
    leader = cluster.wait_for_stable_leaders()[INSTANCE]
    cluster.run_steps(leader, INSTANCE, "migrate", ["CREATE TABLE items (value)"], 30)
    for node in cluster.nodes:
        if node != leader and not IS_CONTROL:
            resize_tmpfs(cluster.get_data_directory(node), 30)
    print("Migrate:", cluster.send_steps(leader, INSTANCE, "migrate", [MIGRATION], 20))
    has_committed = wait_until(lambda: try_commit(cluster), 40)
    for node in cluster.nodes:
        directory = cluster.get_data_directory(node)
        part_bytes = sum(os.path.getsize(path) for path in glob.glob(f"{directory}/*.replicas/parts-*")) if not has_committed else None
        print(f"{node}: free bytes {shutil.disk_usage(directory).free}, bytes in part files {part_bytes}, "
              f"problem: {[replica.get('problem') for replica in cluster.list_replicas(node)]}")
report_result("a one-row Update commits after the migration",
              "a one-row Update commits after the migration" if has_committed else "no commit within 40 s after the migration")
