"""A single copy confirms rows and is killed. Its -wal file is deleted, and -wal-link remains. `callkernel backup` must fail or have
every row. CONTROL=1 keeps the -wal file."""
import contextlib, os, signal, sqlite3

from harness import IS_CONTROL, require_condition
from harness.services.scripted import nodes, run_case, run_cli, send_to_instance, set_up_case, start_cluster, start_nodes, stop_nodes, wait_until_healthy

set_up_case()
NODE, ROWS_PER_START, MAX_START_COUNT = "payments-1", 10, 5

def count_rows_without_wal(path):
    with contextlib.closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as connection:
        has_table = connection.execute("SELECT 1 FROM sqlite_master WHERE name = 'effects'").fetchone()
        return connection.execute("SELECT count(*) FROM effects").fetchone()[0] if has_table else 0

def run_backup():
    start_cluster({"payments": {"node_count": 1}})
    path, row_count = nodes[NODE].get_database_path(NODE), 0
    stop_nodes([NODE], signal.SIGTERM)  # The database file then has the tables.
    for _ in range(MAX_START_COUNT):  # A checkpoint can precede the kill.
        require_condition(start_nodes([NODE]) and wait_until_healthy(), "the node restarts")
        for _ in range(ROWS_PER_START):
            send_to_instance(NODE, "execute", statement="INSERT INTO effects VALUES ('token', 'charge', '')")
        row_count += ROWS_PER_START
        stop_nodes([NODE])
        if count_rows_without_wal(path) < row_count:
            break
    require_condition(count_rows_without_wal(path) < row_count, "only the WAL has the last commit")
    if not IS_CONTROL:
        os.remove(path + "-wal")
    result = run_cli("backup", "--database", path, "backup.db", is_printed=True)
    require_condition(result.returncode == 0 or not IS_CONTROL, "the backup of an intact database succeeds")
    expected = f"the backup fails, or has row_count={row_count}"
    if result.returncode != 0 or (backup_row_count := count_rows_without_wal("backup.db")) == row_count:
        return expected, expected
    return expected, f"exit code 0 and row_count={backup_row_count}"

run_case(run_backup)
