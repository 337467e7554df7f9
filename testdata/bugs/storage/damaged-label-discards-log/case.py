"""The only node of an instance loses power, and returns with one flipped bit in the header of its database."""
import subprocess

from harness import IS_CONTROL, report_result
from harness.disks import flip_bit
from harness.services.event_log import Cluster, set_up_case

set_up_case()
NAME = "payments-1"
DAMAGE_OFFSET = 61 if IS_CONTROL else 75  # The header has user_version at 60, and the label from 72 to 91.
with Cluster([NAME], node_services=["payments"]) as cluster:
    path = cluster.get_database_path(NAME)
    cluster.create_volume(NAME)
    cluster.try_start(NAME)
    cluster.stop_node(NAME)
    cluster.try_start(NAME)
    for index in range(20):
        cluster.wait_for_state(NAME, cluster.run_request(NAME, "call", method="charge", name=f"order-{index}"))
    cluster.cut_power(NAME)
    flip_bit(path, DAMAGE_OFFSET)
    is_running = cluster.try_start(NAME)
    if not is_running:  # A refusal is correct, provided that it changes nothing.
        cluster.kill_node(NAME)
        flip_bit(path, DAMAGE_OFFSET)
        is_running = cluster.try_start(NAME)
        print("the instance runs once the bit is restored:", is_running)
    if not is_running:  # The error recommends adopt.
        cluster.kill_node(NAME)
        subprocess.run(["bin/callkernel", "adopt", "--database", path])
        is_running = cluster.try_start(NAME)
    cluster.print_warnings(NAME)
    actual = f"{cluster.count_events(NAME, 'charge')} charges" if is_running else "the instance does not run"
report_result("20 charges", actual)
