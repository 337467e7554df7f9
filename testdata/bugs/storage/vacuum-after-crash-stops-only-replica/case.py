"""The only node of a service that sets instances restarts cleanly, confirms rows and is killed. Another program then runs VACUUM on
its file. The instance must run again with every row, if necessary after the `callkernel adopt` that its error names. CONTROL=1 omits VACUUM."""
import contextlib, signal, sqlite3, subprocess

from harness import IS_CONTROL, require_condition, wait_until
from harness.processes import read_log
from harness.services.scripted import (
    find_leader, nodes, run_case, select_rows, send_to_instance, set_up_case, start_cluster, start_nodes, stop_nodes, wait_until_healthy)

set_up_case()
NODE, INSTANCE, ROW_COUNT = "payments-1", "payments.0", 10

def run_vacuum():
    start_cluster({"payments": {"node_count": 1, "instances": 1}})
    stop_nodes([NODE], signal.SIGTERM)
    require_condition(start_nodes([NODE]) and wait_until_healthy(), "the node restarts")
    for _ in range(ROW_COUNT):
        send_to_instance(INSTANCE, "execute", statement="INSERT INTO effects VALUES ('token', 'charge', '')")
    def count_file_rows():
        with contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as connection:
            return connection.execute("SELECT count(*) FROM effects").fetchone()[0]
    path = nodes[NODE].get_database_path(INSTANCE)
    require_condition(wait_until(lambda: count_file_rows() == ROW_COUNT, 10), "the file has every row")
    stop_nodes([NODE])
    if not IS_CONTROL:
        with contextlib.closing(sqlite3.connect(path)) as connection:
            connection.execute("VACUUM")
    expected = f"row_count={ROW_COUNT}"
    advises_adopt = lambda: "callkernel adopt" in read_log(NODE)
    is_started = start_nodes([NODE])
    if wait_until(lambda: advises_adopt() or find_leader(INSTANCE), 15) and advises_adopt():
        stop_nodes([NODE], signal.SIGTERM)
        require_condition(subprocess.run(["bin/callkernel", "adopt", "--database", path]).returncode == 0, "adopt succeeds")
        is_started = start_nodes([NODE])
    if not (is_started and wait_until(lambda: find_leader(INSTANCE), 15)):
        return expected, "the instance is down for 15 s: " + read_log(NODE).splitlines()[-1]
    return expected, f"row_count={len(select_rows('payments', 'SELECT 1 FROM effects'))}"

run_case(run_vacuum)
