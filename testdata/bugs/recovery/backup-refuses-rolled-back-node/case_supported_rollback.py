"""One node of three is upgraded from b445def9 and rolled back, after a crash and after a shutdown. A backup of its healthy replica must have the row."""
import signal, sqlite3

from harness import require_condition
from harness.services.scripted import (
    init_services, nodes, run_case, run_cli, send_to_instance, set_up_case, start_cluster, start_nodes, stop_nodes, wait_until_healthy)

set_up_case(old_revision="b445def9")
NODE, INSTANCE = "payments-1", "payments.0"

def count_backup_rows(path):
    result = run_cli("backup", "--database", nodes[NODE].get_database_path(INSTANCE), path, is_printed=True)
    return result.returncode == 0 and sqlite3.connect(path).execute("SELECT count(*) FROM effects").fetchone()[0]

def run_rollbacks():
    start_cluster({"payments": {"node_count": 3, "instances": 1}}, "b445def9")
    init_services()
    send_to_instance(INSTANCE, "execute", statement="INSERT INTO effects VALUES ('token', 'charge', '')")
    row_counts = []
    for stop_signal in (signal.SIGKILL, signal.SIGTERM):
        for version in ("current", "b445def9"):
            stop_nodes([NODE], stop_signal)
            require_condition(start_nodes([NODE], version) and wait_until_healthy(), f"{NODE} runs {version}")
        row_counts.append(count_backup_rows(stop_signal.name + ".db"))
    return [1, 1], row_counts

run_case(run_rollbacks)
