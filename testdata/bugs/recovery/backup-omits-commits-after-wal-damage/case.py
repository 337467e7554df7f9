"""`callkernel backup` copies a crashed single copy whose WAL has one flipped bit before 40 synced commits. CONTROL=1 flips no bit."""
import sqlite3

from harness import IS_CONTROL, log_event
from harness.cli import run_cli_with_tls
from harness.services.tls_nodes import Node, all_nodes, run_case, set_up_case, write_directory

set_up_case()
ROW_COUNT = 50

def run_backup():
    node = Node("booking-1")
    write_directory([], all_nodes)
    node.start_process()
    for index in range(ROW_COUNT):
        node.get_value("update", Key=f"row-{index:02}")
    node.stop_process(), node.clear_shared_memory()
    wal_path = node.data_directory / "booking-1.db-wal"
    content = bytearray(wal_path.read_bytes())
    content[content.index(b"row-10")] ^= not IS_CONTROL
    wal_path.write_bytes(content)
    result = run_cli_with_tls("backup", "--database", str(node.data_directory / "booking-1.db"), "backup.db", directory="")
    log_event(f"exit status of backup={result.returncode}: {result.stdout}")
    dump = "".join(sqlite3.connect("backup.db").iterdump()) if result.returncode == 0 else ""
    row_count = sum(f"row-{index:02}" in dump for index in range(ROW_COUNT))
    if not node.start_process(may_fail=True):
        log_event("the start fails: " + node.read_last_log_line())
    return (row_count == ROW_COUNT or result.returncode != 0 and not IS_CONTROL, f"backup fails, or has {ROW_COUNT} confirmed rows",
            f"exit status={result.returncode}, row_count={row_count}")

run_case(run_backup)
