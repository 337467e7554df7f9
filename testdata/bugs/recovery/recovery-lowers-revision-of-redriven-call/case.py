"""A failed call is re-driven after a backup of its caller, which then follows "Restore and recover". CONTROL=1 takes the backup after the re-drive."""
import os, shutil, subprocess

from harness import IS_CONTROL, wait_until
from harness.services.workflow.listed import run_case, set_up_case

set_up_case()
DATABASE_PATH = "data/booking-1/booking-1.db"


def take_backup():
    subprocess.run(["bin/callkernel", "backup", "--database", DATABASE_PATH, "backup.db"], check=True)


def execute_case(cluster):
    cluster.set_flag("outage")
    cluster.require_state(call_id := cluster.submit_booking("b1"), "failed")
    cluster.set_flag("outage", False)
    if not IS_CONTROL:
        take_backup()
    cluster.require_state(cluster.redrive_call(call_id), "done")
    if IS_CONTROL:
        take_backup()
    revisions = [cluster.get_status(call_id)["revision"]]
    cluster.kill_node("booking-1")
    shutil.rmtree("data/booking-1")
    os.mkdir("data/booking-1")
    shutil.copy("backup.db", DATABASE_PATH)
    assert cluster.run_cli("recover", "--database", DATABASE_PATH).returncode == 0
    cluster.start_node("booking-1")
    revisions.append(cluster.get_status(call_id)["revision"])
    cluster.run_cli("redrive", call_id)
    wait_until(lambda: len(cluster.list_effects("payments", "b1")) > 1, 2)
    return f"revisions {sorted(revisions)}, charges: 1", f"revisions {revisions}, charges: {len(cluster.list_effects('payments', 'b1'))}"


run_case(execute_case, {"booking-1": "0-1023", "payments-1": ""})
