"""All nodes shut down cleanly, another program runs VACUUM on each node's file, and all nodes start again. The control omits one node's VACUUM."""
import sqlite3

from harness import IS_CONTROL, report_result, wait_until
from harness.services.ledger import Cluster, build_query, set_up_case

set_up_case()

with Cluster() as cluster:
    def has_row():
        return any(cluster.send_steps(node, instance, "view", [build_query("SELECT id FROM charges")], 1).get("value") == [[1]] for node in cluster.nodes)

    cluster.start_all_nodes()
    (instance, leader), = cluster.wait_for_stable_leaders().items()
    cluster.run_steps(leader, instance, "update", ["CREATE TABLE charges (id INTEGER PRIMARY KEY); INSERT INTO charges VALUES (1)"])
    for node in cluster.nodes:
        cluster.processes[node].terminate()
    for node in cluster.nodes:
        cluster.stop_node(node)
    for node in cluster.nodes[1 if IS_CONTROL else 0:]:
        connection = sqlite3.connect(cluster.get_database_path(node, instance))
        connection.executescript("VACUUM")
        connection.close()
    cluster.start_all_nodes()
    is_available = wait_until(has_row, 30)
    print({node: [replica.get("problem") for replica in cluster.list_replicas(node)] for node in cluster.nodes})
report_result("the instance runs", "the instance runs" if is_available else "the instance is down for 30 s")
