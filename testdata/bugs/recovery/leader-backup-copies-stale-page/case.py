"""The disk of an idle leader returns the previous version of one page, and `callkernel backup` copies its file. The other two replicas
are intact. The control leaves the file unchanged."""
import contextlib, os, signal, sqlite3, time

from harness import IS_CONTROL, require_condition, wait_until
from harness.cli import run_cli_with_tls
from harness.services.tls_nodes import LISTED_PAYMENTS, create_nodes, find_leader, run_case, set_up_case, start_nodes, wait_until_stable, write_directory

set_up_case()
PAGE_BYTES = 4096

def run_backup():
    payments = create_nodes("payments", 3)
    write_directory([LISTED_PAYMENTS], payments)
    start_nodes(payments)
    leader = wait_until_stable(payments)
    path = next(leader.data_directory.rglob("payments.0.db"))

    def commit_and_checkpoint(key):
        leader.get_value("update", Key=key)
        leader.stop_process(signal.SIGTERM), leader.start_process()
        require_condition(wait_until(lambda: find_leader(payments) is leader, 30), f"{leader.name} leads again")

    commit_and_checkpoint("first-row")
    content = path.read_bytes()
    offset = content.index(b"first-row") // PAGE_BYTES * PAGE_BYTES
    commit_and_checkpoint("second-row")
    time.sleep(3)  # The verification after the start has ended.
    if not IS_CONTROL:
        with open(path, "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), content[offset:offset + PAGE_BYTES], offset)
    expected = "the command fails, or the backup has both rows"
    if (result := run_cli_with_tls("backup", "--database", path, "backup.db", directory="")).returncode != 0:
        return True, expected, result.stdout
    with contextlib.closing(sqlite3.connect("backup.db")) as database:
        keys = [key for key, in database.execute("SELECT key FROM entries")]
    return keys == ["first-row", "second-row"], expected, f"rows={keys}; output={result.stdout!r}"

run_case(run_backup)
