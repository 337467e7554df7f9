"""An instance runs a Submit that no peer sees. The volume of its node is rolled back, and its host reboots. A single copy cannot notice that
(docs/guarantees.md), so a service of one node must be refused, and one of three must keep the call. The control omits the rollback."""
import shutil, time

from harness import IS_CONTROL, wait_until
from harness.services.tls_nodes import (
    LISTED_PAYMENTS, create_nodes, is_single_copy_refused, run_case, set_up_case, start_services, wait_until_stable, write_directory)

set_up_case()

def run_rollback():
    is_refused = is_single_copy_refused()
    payments = create_nodes("payments", 3)
    write_directory([LISTED_PAYMENTS], payments)
    start_services(payments)
    restored = wait_until_stable(payments)
    restored.send_command("submit_and_wait", Key="order-0"), time.sleep(1)
    shutil.copytree(restored.data_directory, "snapshot")  # The cluster is idle, so the copy is consistent.
    first_nonce = restored.get_value("submit_and_wait", Key="order-1")
    restored.stop_process(), restored.clear_shared_memory()
    if not IS_CONTROL:
        restored.restore_disk_image("snapshot")
    restored.start_process()
    second_nonce = wait_until(lambda: restored.send_command("submit_and_wait", Key="order-1").get("value"), 30)
    return is_refused and second_nonce == first_nonce, f"refused=True; result={first_nonce}", f"refused={is_refused}; result={second_nonce}"

run_case(run_rollback)
