"""A SQLite client deletes rows from a restored file, and exits without closing it. The operator removes the database, but not its WAL, and restores
a later state to the same path, with --to and with --merge. The command must refuse that, or write all rows. The control has no such client."""
import contextlib, os, sqlite3, subprocess, sys

from harness import IS_CONTROL, report_result
from harness.services.archived import Cluster, set_up_case

INSTANCE = "booking.0"
CLIENT = """import os, sqlite3, sys
sqlite3.connect(sys.argv[1]).executescript("PRAGMA journal_mode = WAL; DELETE FROM bookings WHERE rowid > 10")
os._exit(0)"""
DESTINATIONS = [("--to", "restored", f"restored/{INSTANCE}.db"), ("--merge", "merged.db", "merged.db")]
EXPECTED = "a refusal, or a file with 500 bookings"


def insert_bookings(row_count):
    cluster.run_sql(INSTANCE, f"WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < {row_count}) "
                              "INSERT INTO bookings (key) SELECT hex(randomblob(8)) FROM s")
    cluster.wait_until_archived()


def restore_again(flag, destination, path):
    result = cluster.run_archive_cli("restore", flag, destination)
    if result.returncode != 0:
        return EXPECTED if not IS_CONTROL and os.path.basename(path) + "-wal" in result.stderr else result.stderr
    with contextlib.closing(sqlite3.connect(path)) as database:
        row_count, = database.execute("SELECT count(*) FROM bookings").fetchone()
    return EXPECTED if row_count == 500 else f"exit code 0, and a file with {row_count} bookings"


set_up_case()
with Cluster() as cluster:
    cluster.start_services(instances=1)
    insert_bookings(100)
    for flag, destination, path in DESTINATIONS:
        cluster.run_archive_cli("restore", flag, destination).check_returncode()
        if not IS_CONTROL:
            subprocess.run([sys.executable, "-c", CLIENT, path], check=True)
        os.remove(path)
    insert_bookings(400)
    report_result([EXPECTED] * len(DESTINATIONS), [restore_again(*destination) for destination in DESTINATIONS])
