"""An instance is added, drained and removed again. `restore --at` a time before that must restore the instances of the directory, which are those of
that time. The control adds no instance."""
import time

from harness import IS_CONTROL, report_result, require_condition
from harness.services.archived import BOOKING_NODES, Cluster, format_current_time, query_file, set_up_case

TEMPORARY, SHARDS = "booking-4", {"booking-1": "0-1023"}


def change_nodes(cluster, nodes):
    cluster.write_directory(nodes, SHARDS)
    for node in BOOKING_NODES:
        require_condition("value" in cluster.send_command(node, "reload"), f"{node} reloads the directory")


set_up_case()
with Cluster() as cluster:
    cluster.start_services(BOOKING_NODES, SHARDS)
    for instance in BOOKING_NODES:
        cluster.run_sql(instance, f"INSERT INTO bookings (key) VALUES ('{instance}')")
    cluster.wait_until_archived()
    restore_time = format_current_time()
    cluster.wait_until_archived()
    if not IS_CONTROL:
        change_nodes(cluster, [*BOOKING_NODES, TEMPORARY])
        cluster.start_node(TEMPORARY)
        cluster.require_cli("init", "booking", is_printed=True)
        cluster.wait_until_healthy()
        time.sleep(3)  # Each node stores its marks.
        cluster.wait_until_archived()
        cluster.require_cli("drain", TEMPORARY, is_printed=True)
        change_nodes(cluster, BOOKING_NODES)
        cluster.stop_node(TEMPORARY)
        cluster.wait_until_healthy()
    time.sleep(3)
    result = cluster.run_archive_cli("restore", "--at", restore_time, "--merge", "merged.db")
    keys = sorted(key for key, in query_file("merged.db", "SELECT key FROM bookings")) if result.returncode == 0 else result.stderr
    report_result((0, BOOKING_NODES), (result.returncode, keys))
