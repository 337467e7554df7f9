"""A service grows from one node to three. The first node returns in a partition on an image from the time of one node. With its old directory
file too, that equals a reboot (docs/guarantees.md), so a service of one node must be refused without `replicas: 1`. With the current directory
file, the image must answer nothing. The control omits the image."""
import shutil

from harness import IS_CONTROL, require_condition
from harness.services.tls_nodes import (
    LISTED_PAYMENTS, create_nodes, is_single_copy_refused, isolate_node, measure_commit_delay, run_case, set_up_case, start_nodes, start_services,
    wait_for_leader, wait_until_stable, write_directory)

set_up_case()

def run_old_image():
    is_refused = is_single_copy_refused()
    payments = create_nodes("payments", 3)
    restored = payments[0]
    write_directory([{**LISTED_PAYMENTS, "replicas": 1}], [restored])
    start_services([restored])
    restored.get_value("update", Key="before-image")
    restored.stop_process()
    shutil.copytree(restored.data_directory, "image")
    write_directory([LISTED_PAYMENTS], payments)
    start_nodes(payments)
    wait_until_stable(payments).get_value("update", Key="on-three-copies")

    restored.stop_process(), restored.clear_shared_memory()
    if not IS_CONTROL:
        restored.restore_disk_image("image")
    require_condition(measure_commit_delay(payments, "on-majority", 20) is not None, "the other nodes commit")
    isolate_node(restored)
    restored.start_process()
    viewed_keys, update_response = restored.list_keys(8), restored.send_command("update", 3, Key="on-image")
    return (is_refused and viewed_keys is None and "value" not in update_response, "one node is refused, and the image answers no View and confirms no Update",
            f"refused={is_refused}; on the image: View={viewed_keys}, Update={update_response}; rows of the majority={wait_for_leader(payments[1:]).list_keys()}")

run_case(run_old_image)
