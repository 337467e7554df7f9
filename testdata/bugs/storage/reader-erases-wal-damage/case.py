"""Another SQLite program runs a SELECT on a crashed single copy whose WAL has one flipped bit. CONTROL=1 omits that reader."""
import contextlib, sqlite3

from harness import IS_CONTROL
from harness.cli import run_cli_with_tls
from harness.services.tls_nodes import Node, all_nodes, run_case, set_up_case, write_directory

set_up_case()
ROW_COUNT = 50

def run_reader():
    node = Node("booking-1")
    write_directory([], all_nodes)
    node.start_process()
    for index in range(ROW_COUNT):
        node.get_value("update", Key=f"row-{index:02}")
    node.stop_process(), node.clear_shared_memory()
    wal_path = node.data_directory / "booking-1.db-wal"
    content = bytearray(wal_path.read_bytes())
    content[content.index(b"row-10")] ^= 1
    wal_path.write_bytes(content)
    if not IS_CONTROL:
        with contextlib.closing(sqlite3.connect(node.data_directory / "booking-1.db")) as connection:
            connection.execute("SELECT count(*) FROM sqlite_master").fetchall()
    response = node.send_command("view") if node.start_process(may_fail=True) else {"error": node.read_last_log_line()}
    row_count = len(response.get("value") or [])
    return ("corrupt" in response.get("error", "") or row_count == ROW_COUNT, f"the start fails with corrupt, or {ROW_COUNT} confirmed rows exist",
            response.get("error") or f"row_count={row_count}; exit status of callkernel status={run_cli_with_tls('status').returncode}")

run_case(run_reader)
