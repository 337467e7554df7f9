"""A single copy restarts cleanly while another program holds a read transaction, which ends after the first row. The instance confirms rows
and is killed, and its -wal file is deleted. The next start must fail with corrupt or have every row. CONTROL=1 omits the reader."""
import os, signal, sqlite3

from harness import IS_CONTROL, require_condition, wait_until
from harness.processes import read_log
from harness.services.scripted import (
    find_leader, nodes, run_case, run_cli, select_rows, send_to_instance, set_up_case, start_cluster, start_nodes, stop_nodes, wait_until_healthy)

set_up_case()
NODE, ROW_COUNT = "payments-1", 10

def run_deletion():
    start_cluster({"payments": {"node_count": 1}})
    stop_nodes([NODE], signal.SIGTERM)
    reader = sqlite3.connect(nodes[NODE].get_database_path(NODE), isolation_level=None)
    if not IS_CONTROL:
        reader.execute("BEGIN")
        reader.execute("SELECT count(*) FROM effects").fetchall()
    require_condition(start_nodes([NODE]) and wait_until_healthy(), "the node restarts")
    for _ in range(ROW_COUNT):
        send_to_instance(NODE, "execute", statement="INSERT INTO effects VALUES ('token', 'charge', '')")
        reader.close()
    stop_nodes([NODE])
    os.remove(nodes[NODE].get_database_path(NODE) + "-wal")
    expected = f"the start fails with corrupt, or row_count={ROW_COUNT}"
    has_failed = lambda: "corrupt" in read_log(NODE)
    start_nodes([NODE])
    require_condition(wait_until(lambda: has_failed() or find_leader(NODE), 20), "the instance runs or fails with corrupt")
    if not find_leader(NODE):
        return expected, expected
    row_count = len(select_rows("payments", "SELECT 1 FROM effects"))
    return expected, expected if row_count == ROW_COUNT else f"row_count={row_count}; exit status of callkernel status={run_cli('status').returncode}"

run_case(run_deletion)
