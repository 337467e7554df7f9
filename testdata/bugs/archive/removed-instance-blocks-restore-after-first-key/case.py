"""An instance is drained and removed, and a later deploy adds the first KeyFile. `restore --at` a time after both, with the key, must restore the
remaining instances. The control encrypts from the start."""
import pathlib, secrets, time

from harness import IS_CONTROL, report_result, require_condition, wait_until
from harness.services.archived import BOOKING_NODES, Cluster, format_current_time, query_file, set_up_case

REMOVED, SHARDS, KEY_FILE = "booking-4", {"booking-1": "0-1023"}, "archive.key"
KEY_ARGUMENTS = ["--archive-key", KEY_FILE]

set_up_case()
pathlib.Path(KEY_FILE).write_text(secrets.token_hex(32))
with Cluster(key_file=KEY_FILE if IS_CONTROL else "") as cluster:
    cluster.start_services([*BOOKING_NODES, REMOVED], SHARDS)
    cluster.wait_until_archived(*(KEY_ARGUMENTS if IS_CONTROL else []))
    cluster.require_cli("drain", REMOVED, is_printed=True)
    cluster.write_directory(BOOKING_NODES, SHARDS)
    for node in BOOKING_NODES:
        require_condition("value" in cluster.send_command(node, "reload"), f"{node} reloads the directory")
    cluster.stop_node(REMOVED)
    cluster.wait_until_healthy()
    cluster.settings["key_file"] = KEY_FILE
    cluster.restart_nodes()
    for instance in BOOKING_NODES:
        cluster.run_sql(instance, f"INSERT INTO bookings (key) VALUES ('{instance}')")

    def find_archived_time():
        """Returns a recent time that the archive has for each remaining instance, or None."""
        candidate = format_current_time()
        time.sleep(3)
        arguments = [*KEY_ARGUMENTS, "--instance", ",".join(BOOKING_NODES), "--at", candidate, "--to", f"selected-{candidate}"]
        return candidate if cluster.run_archive_cli("restore", *arguments).returncode == 0 else None

    restore_time = require_condition(wait_until(find_archived_time, 60), "the archive has a time after the deploy")
    result = cluster.run_archive_cli("restore", *KEY_ARGUMENTS, "--at", restore_time, "--merge", "merged.db")
    keys = sorted(key for key, in query_file("merged.db", "SELECT key FROM bookings")) if result.returncode == 0 else result.stderr
    report_result((0, BOOKING_NODES), (result.returncode, keys))
