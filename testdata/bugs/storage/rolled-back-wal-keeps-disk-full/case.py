"""Each disk has 40 MiB free. A transaction of 60 MB fails, after an earlier commit has made the database grow.

The first case is Migrate on a single copy. The second is Update on three replicas, repeated on each node that takes the instance over.
"""
import os, shutil, time

from harness import IS_CONTROL, report_result, wait_until
from harness.services.ledger import Cluster, set_up_case

set_up_case()
# In the control, a restart checkpoints the earlier commit first.
LARGE_INSERT = "WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 60) INSERT INTO items SELECT randomblob(1000000) FROM numbers"


def run_case(mode, **cluster_options):
    def restart_all_nodes():
        for node in cluster.nodes:
            cluster.stop_node(node)
        cluster.start_all_nodes()

    def try_commit():
        return any("value" in cluster.send_steps(node, instance, "update", ["INSERT INTO items VALUES (1)"], 1) for node in cluster.nodes)

    with Cluster(volume_mib=128, **cluster_options) as cluster:
        cluster.start_all_nodes()
        (instance, leader), = cluster.wait_for_stable_leaders().items()
        cluster.run_steps(leader, instance, "update", ["CREATE TABLE items (data BLOB); INSERT INTO items VALUES (randomblob(300000))"])
        if IS_CONTROL:
            restart_all_nodes()
            cluster.wait_for_stable_leaders()
        for node in cluster.nodes:
            cluster.volumes[node].fill(free_bytes=40 << 20)
        for attempt_index in range(len(cluster.nodes)):
            leader = cluster.find_leaders().get(instance, leader)
            if attempt_index > 0 and not IS_CONTROL:
                cluster.send_steps(leader, instance, "update", ["INSERT INTO items VALUES (randomblob(300000))"])
            print(f"large {mode} on {leader}:", cluster.send_steps(leader, instance, mode, [LARGE_INSERT]).get("code"))
            for _ in range(40):
                try_commit()
                time.sleep(0.1)
        restart_all_nodes()
        time.sleep(5)
        can_commit = bool(wait_until(try_commit, 20))
        free_mib = [os.statvfs(cluster.get_data_directory(node)).f_bavail // 256 for node in cluster.nodes]
        print(f"free MiB after a restart: {free_mib}")
    shutil.rmtree("volumes")
    for node in cluster.nodes:
        os.remove(f"{node}.img")
    return f"{sum(size < 20 for size in free_mib)} full disks, small commits {'work' if can_commit else 'fail'}"


template, healthy = "single copy: {}; three replicas: {}", "0 full disks, small commits work"
actual = template.format(run_case("migrate", node_count=1, instance_count=0, uses_open=True), run_case("update"))
report_result(template.format(healthy, healthy), actual)
