"""All nodes shut down cleanly, another program adds a column to each node's file, and all nodes start again. No fault is injected."""
import sqlite3

from harness import IS_CONTROL, report_result, wait_until
from harness.services.ledger import Cluster, build_query, set_up_case

set_up_case()
MAX_ROUNDS = 5  # The outcome depends on whether the followers had applied the last commit when they stopped.

with Cluster() as cluster:
    def is_available():
        return any("value" in cluster.send_steps(node, instance, "view", [build_query("SELECT * FROM charges")], 1) for node in cluster.nodes)

    def stop_all_nodes():
        for node in cluster.nodes:
            cluster.processes[node].terminate()
        for node in cluster.nodes:
            cluster.stop_node(node)

    cluster.start_all_nodes()
    (instance, leader), = cluster.wait_for_stable_leaders().items()
    cluster.run_steps(leader, instance, "migrate", ["CREATE TABLE charges (id INTEGER PRIMARY KEY)"])
    actual = expected = "the instance runs"
    for round_index in range(MAX_ROUNDS):
        cluster.run_steps(cluster.wait_for_stable_leaders()[instance], instance, "update", ["INSERT INTO charges DEFAULT VALUES"])
        stop_all_nodes()
        for node in cluster.nodes if not IS_CONTROL else []:
            connection = sqlite3.connect(cluster.get_database_path(node, instance))
            connection.executescript(f"ALTER TABLE charges ADD COLUMN column_{round_index}")
            connection.close()
        cluster.start_all_nodes()
        if not wait_until(is_available, 40):
            print(f"round {round_index + 1}:", {node: cluster.list_replicas(node)[0].get("problem") for node in cluster.nodes})
            stop_all_nodes()
            cluster.start_all_nodes()
            actual = "the instance is down for 40 s, and " + ("runs" if wait_until(is_available, 30) else "stays down") + " after another restart"
            break
report_result(expected, actual)
