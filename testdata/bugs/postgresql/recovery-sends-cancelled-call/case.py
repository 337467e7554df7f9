"""A delayed call is cancelled after the backup of booking, and PostgreSQL keeps that result. After a recovery of booking, the operator
resolves each call without an effect as pending, without --force. The cancelled call must not charge."""
import time

from harness import IS_CONTROL, report_result, require_condition, wait_or_raise
from harness.services.postgresql import Cluster, Server, run_cli, set_up_case

DELAY_SECONDS = 20

set_up_case()
server = Server().create_database()
with Cluster(server.get_url()) as cluster:
    cluster.start_services()
    call_id, start_time = cluster.commit_call("deposit", DelayMs=DELAY_SECONDS * 1000), time.monotonic() + DELAY_SECONDS
    wait_or_raise(lambda: server.count_outbox_rows() == 0, 10, "the kernel has the call")
    if not IS_CONTROL:  # Trigger: the backup precedes the cancel.
        cluster.back_up_booking()
    cluster.get_value("client", "cancel", ID=call_id)
    require_condition(cluster.wait_for_call(call_id).get("code") == "cancelled", "the call is cancelled")
    wait_or_raise(lambda: server.count_outbox_rows() == 0, 10, "the cancel has left the outbox")
    if IS_CONTROL:
        cluster.back_up_booking()
    cluster.destroy_booking()
    for finding in cluster.restore_booking()["calls"]:
        if finding["finding"] == "in_doubt" and cluster.count_charges("deposit") == 0:  # As in "Resolve calls in doubt" of docs/recovery.md.
            run_cli("resolve", finding["call_id"], "--state", "pending", is_printed=True)
    time.sleep(max(0, start_time + 3 - time.monotonic()))
    report_result({"state": "cancelled", "charge_count": 0}, {"state": server.get_call_state(call_id), "charge_count": cluster.count_charges("deposit")})
