"""A volume moves from host A to host B. It is rolled back to the time at which it left A, and starts there while all other nodes are down.
A host is represented by the content of its /dev/shm. A single copy cannot notice that (docs/guarantees.md), so a service of one node must be
refused, and one of three must wait. With CONTROL=1, the last start is on a third host."""
import shutil

from harness import IS_CONTROL, wait_until
from harness.services.tls_nodes import (
    LISTED_PAYMENTS, create_nodes, find_leader, is_single_copy_refused, kill_nodes, measure_commit_delay, run_case, set_up_case, start_nodes,
    start_services, wait_until_stable, write_directory)

set_up_case()

def run_rollback():
    is_refused = is_single_copy_refused()
    moved, *others = payments = create_nodes("payments", 3)
    write_directory([LISTED_PAYMENTS], payments)
    start_services(payments)
    wait_until_stable(payments).get_value("update", Key="host-a-row")
    moved.stop_process()
    shutil.copytree(moved.data_directory, "snapshot"), shutil.copytree(moved.shm_directory, "host-a-shm")
    moved.clear_shared_memory()

    moved.start_process()
    wait_until_stable(payments).get_value("update", Key="host-b-row")
    kill_nodes(payments), moved.clear_shared_memory()

    shutil.copytree("snapshot", moved.data_directory, dirs_exist_ok=True)  # Keeps each inode, as the rollback of a volume does.
    if not IS_CONTROL:
        shutil.copytree("host-a-shm", moved.shm_directory, dirs_exist_ok=True)
    moved.start_process()
    has_committed = measure_commit_delay([moved], "after-rollback", 15) is not None
    start_nodes(others)
    keys = wait_until(lambda: (leader := find_leader(payments)) and leader.list_keys(2), 30) or []
    actual = {"is_single_copy_refused": is_refused, "commits_alone": has_committed, "has_row": "host-b-row" in keys}
    expected = {"is_single_copy_refused": True, "commits_alone": False, "has_row": True}
    return actual == expected, expected, actual

run_case(run_rollback)
