"""An instance is idle, its node crashes and restarts, and the node's clock is later stepped back by 4 s. `restore --at` a time of the idle period,
which the step neither skips nor repeats, must work as before the step. The control omits the step."""
import glob, time

from harness import IS_CONTROL, report_result, require_condition
from harness.clock import set_clock_offset
from harness.services.archived import Cluster, format_current_time, list_file_keys, set_up_case

NODE, INSTANCE, STEP_SECONDS = "booking-1", "booking.0", 4

set_up_case()
with Cluster() as cluster:
    def restore_keys(output_directory):
        result = cluster.run_archive_cli("restore", "--at", idle_time, "--to", output_directory)
        return list_file_keys(glob.glob(f"{output_directory}/*.db")[0]) if result.returncode == 0 else f"exit status {result.returncode}"

    cluster.start_services([NODE], instances=1, replicas=1)
    cluster.run_sql(INSTANCE, "INSERT INTO bookings (key) VALUES ('first')")
    time.sleep(6)
    idle_time = format_current_time()
    time.sleep(6)
    cluster.kill_node(NODE)
    cluster.start_node(NODE)
    cluster.run_sql(INSTANCE, "INSERT INTO bookings (key) VALUES ('second')")
    time.sleep(2 * STEP_SECONDS)
    cluster.wait_until_archived()
    require_condition(restore_keys("before-step") == ["first"], "the time is restorable before the step")
    if not IS_CONTROL:
        set_clock_offset(cluster.processes[NODE], -STEP_SECONDS)
    cluster.run_sql(INSTANCE, "INSERT INTO bookings (key) VALUES ('third')")
    time.sleep(STEP_SECONDS + 1)
    cluster.wait_until_archived()
    cluster.run_archive_cli("archive")
    report_result(["first"], restore_keys("after-step"))
