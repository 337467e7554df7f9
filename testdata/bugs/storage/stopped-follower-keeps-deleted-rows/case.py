"""With SecureDelete and a working archive, one follower is down. A transaction inserts 20 MiB, and another deletes them. No file of a running node may
have the deleted rows after 3 minutes. In the control, every node runs."""
import contextlib, pathlib, secrets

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
    leader = cluster.find_leader(INSTANCE)
    if not IS_CONTROL:
        cluster.kill_node(next(node for node in cluster.list_booking_nodes() if node != leader))
    cluster.run_sql(INSTANCE, "WITH RECURSIVE numbers(number) AS (SELECT 1 UNION ALL SELECT number + 1 FROM numbers WHERE number < 20) "
                              f"INSERT INTO bookings (key, document) SELECT '{CUSTOMER_DATA}', randomblob(1 << 20) FROM numbers")
    require_condition(list_files_with_customer_data(cluster), "the search finds the rows before their deletion")
    cluster.run_sql(INSTANCE, "DELETE FROM bookings")
    cluster.wait_until_archived()
    wait_until(lambda: not list_files_with_customer_data(cluster), ERASURE_TIMEOUT_SECONDS, 3)
    report_result([], list_files_with_customer_data(cluster))
