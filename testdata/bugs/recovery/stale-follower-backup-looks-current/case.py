"""A follower is partitioned for 12 s, and `callkernel backup` then copies its file. The control omits the partition."""
import contextlib, re, sqlite3, time

from harness import IS_CONTROL
from harness.cli import run_cli_with_tls
from harness.services.tls_nodes import LISTED_PAYMENTS, create_nodes, isolate_node, run_case, set_up_case, start_nodes, wait_until_stable, write_directory

set_up_case()

def run_backup():
    payments = create_nodes("payments", 3)
    write_directory([LISTED_PAYMENTS], payments)
    start_nodes(payments)
    leader = wait_until_stable(payments)
    leader.get_value("update", Key="first")
    follower = next(node for node in payments if node is not leader)
    time.sleep(2)
    if not IS_CONTROL:
        isolate_node(follower)
    leader.get_value("update", Key="second")
    time.sleep(12)
    result = run_cli_with_tls("backup", "--database", next(follower.data_directory.rglob("payments.0.db")), "backup.db", directory="")
    expected = "the backup has the row second, or the command fails or states the age of the content"
    if result.returncode != 0 or re.search(r"stale|behind|\bold\b|\bago\b|last commit|\d\d:\d\d", result.stdout):
        return True, expected, result.stdout
    with contextlib.closing(sqlite3.connect("backup.db")) as database:
        keys = [key for key, in database.execute("SELECT key FROM entries")]
    return "second" in keys, expected, f"rows={keys}; output={result.stdout!r}"

run_case(run_backup)
