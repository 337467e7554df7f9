"""With SecureDelete and a working archive, a row is deleted, and the archive has that commit. All nodes are killed, and only one restarts. No file of
that node may have the row after 3 minutes. In the control, all nodes restart."""
import contextlib, pathlib, secrets, time

from harness import IS_CONTROL, report_result, require_condition, wait_until
from harness.services.archived import Cluster, set_up_case

INSTANCE, ERASURE_TIMEOUT_SECONDS, CUSTOMER_DATA = "booking.0", 190, secrets.token_urlsafe(24)


def list_files_with_customer_data(cluster):
    paths = []
    for path in (path for node in cluster.processes for path in pathlib.Path("data", node).rglob("*")):
        with contextlib.suppress(OSError):
            if path.is_file() and CUSTOMER_DATA.encode() in path.read_bytes():
                paths.append(str(path))
    return sorted(paths)


set_up_case()
with Cluster(secure_delete=True) as cluster:
    cluster.start_services(instances=1)
    cluster.wait_until_archived()
    cluster.run_sql(INSTANCE, f"INSERT INTO bookings (key) VALUES ('{CUSTOMER_DATA}')")
    require_condition(list_files_with_customer_data(cluster), "the search finds the row before its deletion")
    cluster.run_sql(INSTANCE, "DELETE FROM bookings")
    for _ in range(3):  # Each follower then has the deletion's commit index on its disk.
        time.sleep(1)
        cluster.run_sql(INSTANCE, "INSERT INTO bookings (key) VALUES ('other')")
    cluster.wait_until_archived()
    nodes = cluster.list_booking_nodes()
    for node in nodes:
        cluster.kill_node(node)
    for node in nodes if IS_CONTROL else nodes[:1]:
        cluster.start_node(node)
    wait_until(lambda: not list_files_with_customer_data(cluster), ERASURE_TIMEOUT_SECONDS, 3)
    report_result([], list_files_with_customer_data(cluster))
