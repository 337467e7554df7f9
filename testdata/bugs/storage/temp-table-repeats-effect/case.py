"""A single copy has 2 MB of free space. A function stages 3 MB in a temporary table, and inserts one charge."""
import threading

from harness import IS_CONTROL, report_result, wait_until
from harness.services.ledger import Cluster, build_query, set_up_case

set_up_case()
NODE = INSTANCE = "node-1"
TABLE_KIND = "TABLE" if IS_CONTROL else "TEMP TABLE"  # The control stages the rows in an ordinary table.


def build_steps(source):
    return [f"CREATE {TABLE_KIND} IF NOT EXISTS staging (data BLOB)", "DELETE FROM staging",
            "WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 3000) INSERT INTO staging SELECT randomblob(1000) FROM numbers",
            f"INSERT INTO charges (source) VALUES ('{source}')"]


with Cluster(node_count=1, instance_count=0, uses_open=True, volume_mib=64) as cluster:
    def start_node():
        cluster.start_node(NODE)
        if not wait_until(lambda: "value" in cluster.send_steps(NODE, INSTANCE, "view", []), 20):
            raise RuntimeError("the node has not started")

    def count_charges(source):
        return cluster.run_steps(NODE, INSTANCE, "view", [build_query("SELECT count(*) FROM charges WHERE source = ?", source)])[0][0]

    start_node()
    # The padding gives the WAL its usual size of a running instance, so a small commit needs no new space.
    cluster.run_steps(NODE, INSTANCE, "migrate", ["CREATE TABLE charges (source TEXT); CREATE TABLE padding AS SELECT zeroblob(600000)"])
    cluster.volumes[NODE].fill(free_bytes=2_000_000)
    update_reply = cluster.send_steps(NODE, INSTANCE, "update", build_steps("update"))
    cluster.volumes[NODE].remove_filler()
    cluster.kill_node(NODE)  # This discards the temporary file, so the call starts from the same state.
    start_node()
    cluster.volumes[NODE].fill(free_bytes=2_000_000)
    timer = threading.Timer(4, cluster.volumes[NODE].remove_filler)
    timer.start()
    call_reply = cluster.send_steps(NODE, INSTANCE, "call", build_steps("call"), 30)
    timer.join()
    cluster.kill_node(NODE)
    start_node()
    print(f"Update: {update_reply}\ncall:   {call_reply}")
    update_outcome = update_reply.get("code", "nil")
    expected_update_count = {"nil": 1, "disk_full": 0}[update_outcome]
    template = "Update returns {} and has {} charges; the call is {} and has {} charges"
    actual = template.format(update_outcome, count_charges("update"), "done" if "value" in call_reply else "not done", count_charges("call"))
report_result(template.format(update_outcome, expected_update_count, "done", 1), actual)
