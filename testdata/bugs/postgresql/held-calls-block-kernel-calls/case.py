"""Relayed calls become due during an outage of PostgreSQL, and wait. Calls from the kernel's own transactions need no PostgreSQL, and must continue."""
import time

from harness import IS_CONTROL, report_result, require_condition, wait_or_raise
from harness.services.postgresql import BOOKING_NODES, Cluster, Server, set_up_case

CALL_COUNT, DELAY_SECONDS = 1500, 20

set_up_case()
server = Server().create_database()
with Cluster(server.get_url()) as cluster:
    cluster.start_services()
    leader, start_time = cluster.wait_for_leader(BOOKING_NODES), time.monotonic() + DELAY_SECONDS
    cluster.get_value(leader, "call_in_kernel", Key="before")
    # Trigger: the relayed calls become due during the outage.
    cluster.get_value("client", "call_many", 20, Method="charge", Key="deposit-", Count=CALL_COUNT, DelayMs=(600 if IS_CONTROL else DELAY_SECONDS) * 1000)
    wait_or_raise(lambda: server.count_outbox_rows() == 0, 10, "the kernel has the calls")
    last_start_time = time.monotonic() + DELAY_SECONDS
    server.stop_server()
    require_condition(time.monotonic() < start_time - 3, "the outage begins 3 s before the start of the calls")
    time.sleep(last_start_time + 1 - time.monotonic())
    reply = cluster.send_command(cluster.wait_for_leader(BOOKING_NODES), "call_in_kernel", 10, Key="during")
    server.start_server()
    wait_or_raise(lambda: cluster.count_charges("during"), 30, "the call is done after the outage")
    report_result({"value": "receipt-during"}, reply)
