"""An earlier copy is renamed over the database file of one running follower, as rsync or mv does. That follower then takes over."""
import os, shutil, time

from harness import IS_CONTROL, report_result, wait_until
from harness.services.ledger import Cluster, build_query, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_all_nodes()
    (instance, leader), = cluster.wait_for_stable_leaders().items()
    cluster.run_steps(leader, instance, "migrate", ["CREATE TABLE accounts AS SELECT 100 AS balance; CREATE TABLE events (value)"])
    cluster.stop_node(leader)  # This reveals the next leader.
    time.sleep(5)
    successor = cluster.find_leaders()[instance]
    cluster.start_node(leader)
    if not wait_until(lambda: cluster.find_leaders(3) == {instance: leader}, 30):
        raise RuntimeError(f"the instance has not returned to {leader}")
    time.sleep(2)
    shutil.copy(cluster.get_database_path(successor, instance), "earlier.db")
    cluster.run_steps(leader, instance, "update", ["UPDATE accounts SET balance = 50"])
    time.sleep(2)
    if not IS_CONTROL:
        os.rename("earlier.db", cluster.get_database_path(successor, instance))
    time.sleep(3)
    cluster.stop_node(leader)
    balances = []
    for _ in range(30):
        time.sleep(0.5)
        for node in cluster.processes:
            cluster.send_steps(node, instance, "update", ["INSERT INTO events VALUES (1)"], 1)
            balances += [row[0] for row in cluster.send_steps(node, instance, "view", [build_query("SELECT balance FROM accounts")], 1).get("value", [])]
    print(f"{balances.count(100)} of {len(balances)} Views are stale")
report_result("Views return the balances [50]", f"Views return the balances {sorted(set(balances))}")
