"""A migration of 60 MB runs on a leader with enough space. Its followers have 40 MiB free, or 200 MiB in the control."""
import os

from harness import IS_CONTROL, report_result, wait_until
from harness.services.ledger import Cluster, set_up_case

set_up_case()
MIGRATION = "CREATE TABLE archive AS WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 60) SELECT randomblob(1000000) FROM numbers"

with Cluster(instance_count=2, volume_mib=400) as cluster:
    def count_working_instances():
        return sum(any("value" in cluster.send_steps(node, name, "update", ["INSERT INTO items VALUES (1)"], 1) for node in cluster.nodes) for name in leaders)

    def wait_for_instances():
        return len(leaders) if wait_until(lambda: count_working_instances() == len(leaders), 25) else count_working_instances()

    cluster.start_all_nodes()
    leaders = cluster.wait_for_stable_leaders()
    for instance, leader in leaders.items():
        cluster.run_steps(leader, instance, "migrate", ["CREATE TABLE items (data BLOB)"])
    followers = [node for node in cluster.nodes if node != leader]
    for node in followers:
        cluster.volumes[node].fill(free_bytes=(200 if IS_CONTROL else 40) << 20)
    print("Migrate:", cluster.send_steps(leader, instance, "migrate", [MIGRATION], 30))
    first_count = wait_for_instances()
    for node in cluster.nodes:
        cluster.stop_node(node)
    cluster.start_all_nodes()
    second_count = wait_for_instances()
    print("free MiB of the followers:", [os.statvfs(cluster.get_data_directory(node)).f_bavail // 256 for node in followers])
template = "{} of 2 instances commit after the migration has ended, and {} after a restart"
report_result(template.format(2, 2), template.format(first_count, second_count))
