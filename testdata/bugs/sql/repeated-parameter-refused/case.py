"""Handlers run valid SQL that uses a numbered parameter more than once. The control has literals in its place."""
from harness import IS_CONTROL, report_result
from harness.services.ledger import Cluster, build_query, build_statement, set_up_case

set_up_case()
ROW_COUNT = 10_000
if IS_CONTROL:
    union = build_query("SELECT abs(amount - 10) FROM charges UNION SELECT abs(id - 10) FROM charges ORDER BY abs(amount - 10)")
    insert = build_statement("INSERT INTO charges VALUES " + ",".join(["(0,1,2,?)"] * ROW_COUNT), *range(ROW_COUNT))
else:
    union = build_query("SELECT abs(amount - ?1) FROM charges UNION SELECT abs(id - ?1) FROM charges ORDER BY abs(amount - ?1)", 10)
    insert = build_statement("INSERT INTO charges VALUES " + ",".join(f"(?1,?2,?3,?{index + 4})" for index in range(ROW_COUNT)), *range(ROW_COUNT + 3))

with Cluster(1) as cluster:
    cluster.start_all_nodes()
    (instance, node), = cluster.wait_for_stable_leaders(stable_seconds=0.5).items()
    cluster.run_steps(node, instance, "migrate", ["CREATE TABLE charges (tenant, batch, amount, id)"])
    actual = {key: cluster.send_steps(node, instance, "call", [step], 30, key=key).get("error", "done") for key, step in {"union": union, "insert": insert}.items()}
report_result(dict.fromkeys(actual, "done"), actual)
