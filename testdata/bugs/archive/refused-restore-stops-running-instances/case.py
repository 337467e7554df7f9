"""A service has once been restored, and runs. While one peer is down, an operator tries `restore --in-place --at` another time, which is refused.
The instance must serve reads meanwhile. The control omits the earlier restore."""
import time

from harness import IS_CONTROL, log_event, report_result, require_condition
from harness.services.archived import BOOKING_NODES, Cluster, format_current_time, set_up_case

INSTANCE, MAX_OUTAGE_SECONDS, ARGUMENTS = "booking.0", 10, ["restore", "-s", "booking", "--in-place"]

set_up_case()
with Cluster() as cluster:
    cluster.start_services([*BOOKING_NODES, "web-1"], instances=1)
    cluster.submit_booking("order-1", INSTANCE)
    cluster.wait_until_archived()
    if not IS_CONTROL:
        cluster.replace_disks()
        cluster.require_cli(*ARGUMENTS, is_printed=True)
        cluster.wait_until_healthy()
        cluster.wait_until_archived()
    restore_time = format_current_time()
    time.sleep(5)  # The instance returns to its preferred node.
    cluster.kill_node("web-1")
    cluster.find_leader(INSTANCE)
    command = cluster.start_cli(*ARGUMENTS, "--at", restore_time, "--timeout", f"{2 * MAX_OUTAGE_SECONDS}s")
    last_read_time, outage_seconds, has_exited = time.monotonic(), 0, False
    while not has_exited:
        has_exited = command.poll() is not None
        cluster.find_leader(INSTANCE)
        outage_seconds, last_read_time = max(outage_seconds, time.monotonic() - last_read_time), time.monotonic()
        time.sleep(0.05)
    log_event(f"exit status {command.returncode}, longest outage {outage_seconds:.1f} s:", command.communicate())
    require_condition(command.returncode == 2, "the restore is refused")
    report_result("has an outage: False", f"has an outage: {outage_seconds > MAX_OUTAGE_SECONDS}")
