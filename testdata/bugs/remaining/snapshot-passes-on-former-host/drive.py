"""The volume of a single copy moves from host A to host B. It is rolled back to the time at which it left A, and starts there while the
peer that saw its later commits is down. A host is represented by the content of its /dev/shm. With CONTROL=1, the last start is on a third host."""
from cluster import *

def run_rollback():
    booking, payments = Node("booking-1"), Node("payments-1")
    write_directory([], all_nodes)
    start_nodes(all_nodes)
    booking.get_value("submit_and_wait", Key="order-0")
    booking.stop_process()
    shutil.copytree(booking.data_directory, "snapshot"), shutil.copytree(booking.shm_directory, "host-a-shm")
    booking.clear_shared_memory()

    booking.start_process()
    booking.get_value("submit_and_wait", Key="order-1")
    booking.get_value("update", Key="host-b-row")
    booking.get_value("submit_and_wait", Key="order-2")
    kill_nodes(all_nodes), booking.clear_shared_memory()

    shutil.copytree("snapshot", booking.data_directory, dirs_exist_ok=True)  # Keeps each inode, as the rollback of a volume does.
    if not IS_CONTROL:
        shutil.copytree("host-a-shm", booking.shm_directory, dirs_exist_ok=True)
    booking.start_process(may_fail=True)
    has_committed = wait_until(lambda: "value" in booking.send_command("update", Key="after-rollback"), 30)
    keys = booking.list_keys()
    return (not has_committed or "host-b-row" in (keys or []), "no commit on a database that lacks host-b-row",
            f"has_committed={has_committed}; rows={keys}")

run_case(run_rollback)
