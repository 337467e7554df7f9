"""A function stages rows in a TEMP table with AUTOINCREMENT. A later function raises the next invoice number in sqlite_sequence, which must
reach the permanent table. The control's TEMP table has no AUTOINCREMENT."""
from harness import IS_CONTROL, report_result
from harness.services.ledger import INSTANCE, Cluster, build_query, set_up_case

set_up_case()
with Cluster(node_count=1) as cluster:
    cluster.start_all_nodes()
    node = cluster.wait_for_stable_leaders(stable_seconds=1)[INSTANCE]

    def run_steps(mode, *steps):
        return cluster.run_steps(node, INSTANCE, mode, steps)

    run_steps("migrate", "CREATE TABLE invoices (id INTEGER PRIMARY KEY AUTOINCREMENT)", "INSERT INTO invoices DEFAULT VALUES")
    run_steps("update", f"CREATE TEMP TABLE staging (id INTEGER PRIMARY KEY {'' if IS_CONTROL else 'AUTOINCREMENT'})", "INSERT INTO staging DEFAULT VALUES")
    run_steps("update", "UPDATE sqlite_sequence SET seq = 1000 WHERE name = 'invoices'")
    report_result([[1001]], run_steps("update", build_query("INSERT INTO invoices DEFAULT VALUES RETURNING id")))
