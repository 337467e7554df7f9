"""The only node of an instance loses power, and starts without its two log files."""
import os

from harness import IS_CONTROL, report_result
from harness.services.event_log import Cluster, set_up_case

set_up_case()
NAME = "payments-1"
EXPECTED = "the instance waits, or has 20 charges"
with Cluster([NAME], node_services=["payments"]) as cluster:
    cluster.create_volume(NAME)
    cluster.try_start(NAME)
    cluster.stop_node(NAME)
    cluster.try_start(NAME)
    for index in range(20):
        cluster.wait_for_state(NAME, cluster.run_request(NAME, "call", method="charge", name=f"order-{index}"))
    cluster.cut_power(NAME)
    for file_name in [] if IS_CONTROL else ["log-0", "log-1"]:
        os.remove(f"{os.path.dirname(cluster.get_database_path(NAME))}/{file_name}")
    actual = EXPECTED
    if cluster.try_start(NAME) and (charge_count := cluster.count_events(NAME, "charge")) != 20:
        actual = f"the instance runs with {charge_count} charges"
    cluster.print_warnings(NAME)
report_result(EXPECTED, actual)
