"""A short handler deletes each booking while it iterates over a join, and returns any error as Permanent. No fault is injected."""
import time

from harness import IS_CONTROL, report_result
from harness.processes import read_log
from harness.services.ledger import Cluster, build_query, set_up_case

set_up_case()
SCHEMA = """
CREATE TABLE bookings (id INTEGER PRIMARY KEY, status TEXT, note TEXT);
CREATE INDEX bookings_status ON bookings (status);
CREATE TABLE pallets (booking_id INTEGER, note TEXT);
CREATE INDEX pallets_booking ON pallets (booking_id);
INSERT INTO bookings VALUES (1, 'expired', 'booking note');
INSERT INTO pallets VALUES (1, 'pallet note'), (1, NULL)"""
SELECT_EXPIRED = "SELECT b.id, coalesce(p.note, b.note) FROM bookings b LEFT JOIN pallets p ON p.booking_id = b.id WHERE b.status = 'expired'"
if IS_CONTROL:  # The control deletes after the last row.
    steps = [build_query(SELECT_EXPIRED), "DELETE FROM bookings WHERE id = 1"]
else:
    steps = [build_query(SELECT_EXPIRED, row_sql="DELETE FROM bookings WHERE id = ?")]

with Cluster() as cluster:
    cluster.start_all_nodes()
    (instance, leader), = cluster.wait_for_stable_leaders().items()
    cluster.run_steps(leader, instance, "migrate", [SCHEMA])
    reply = cluster.send_steps(leader, instance, "call", steps, 20, key="expire-bookings")
    commit_count = 0
    for _ in range(20):
        commit_count += any("value" in cluster.send_steps(node, instance, "update", ["INSERT INTO pallets VALUES (2, NULL)"], 1) for node in cluster.nodes)
        time.sleep(0.5)
    damage_count = sum(read_log(node).count("replica is damaged") for node in cluster.nodes)
    print(f"call: {reply}")
template = "the call {}; {} of 20 unrelated Updates commit; {} replicas are discarded as damaged"
is_open = "deadline exceeded" in reply.get("error", "")
report_result(template.format("ends", 20, 0), template.format("is open after 20 s" if is_open else "ends", commit_count, damage_count))
