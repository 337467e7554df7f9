"""The only node of an instance starts without its database file. Its log and its membership file are intact."""
import os

from harness import IS_CONTROL, report_result
from harness.services.event_log import Cluster, set_up_case

set_up_case()
NAME = "payments-1"
EXPECTED = "the instance waits, or has 20 charges and its keys"
with Cluster([NAME], node_services=["payments"]) as cluster:
    def submit_charge(index):
        call_id = cluster.run_request(NAME, "call", method="charge", name=f"order-{index}", key=f"order-{index}")
        cluster.wait_for_state(NAME, call_id, ["done"])
        return call_id

    cluster.try_start(NAME)
    call_ids = [submit_charge(index) for index in range(20)]
    cluster.kill_node(NAME)
    if not IS_CONTROL:
        os.rename(cluster.get_database_path(NAME), "moved.db")
    actual = EXPECTED
    if cluster.try_start(NAME):
        charge_count, is_repeated = cluster.count_events(NAME, "charge"), submit_charge(0) != call_ids[0]
        if charge_count != 20 or is_repeated:
            actual = f"the instance runs with {charge_count} charges; key order-0 has run again: {is_repeated}"
    cluster.print_warnings(NAME)
report_result(EXPECTED, actual)
