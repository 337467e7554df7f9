"""A single copy is killed under load while an idle SQLite connection, which has only read, is open. That connection closes before the
restart. Every restart must succeed with all confirmed rows. CONTROL=1 closes the connection before the kill."""
import sqlite3, threading

from harness import IS_CONTROL, require_condition, wait_until
from harness.processes import read_log
from harness.services.scripted import find_leader, nodes, run_case, select_rows, set_up_case, start_cluster, start_nodes, stop_nodes

set_up_case()
NODE, ROUND_COUNT = "payments-1", 30

def insert_rows(confirmed_rows):
    while "value" in nodes[NODE].send_command("execute", instance=NODE, statement="INSERT INTO effects VALUES ('token', 'charge', '')"):
        confirmed_rows.append(True)

def run_crashes():
    start_cluster({"payments": {"node_count": 1}})
    confirmed_rows, expected = [], "every restart has the confirmed rows"
    for round_number in range(1, ROUND_COUNT + 1):
        reader = sqlite3.connect(nodes[NODE].get_database_path(NODE))
        reader.execute("SELECT count(*) FROM effects").fetchall()
        writers = [threading.Thread(target=insert_rows, args=[confirmed_rows]) for _ in range(4)]
        target_count = len(confirmed_rows) + 20
        for writer in writers:
            writer.start()
        require_condition(wait_until(lambda: len(confirmed_rows) >= target_count, 20, 0.03), "the instance commits")
        if IS_CONTROL:
            reader.close()
        stop_nodes([NODE])
        for writer in writers:
            writer.join()
        reader.close()
        if not (start_nodes([NODE]) and wait_until(lambda: find_leader(NODE), 10)):
            return expected, f"restart {round_number} fails: " + read_log(NODE).splitlines()[-1]
        if len(select_rows("payments", "SELECT 1 FROM effects")) < len(confirmed_rows):
            return expected, f"restart {round_number} lacks confirmed rows"
    return expected, expected

run_case(run_crashes)
