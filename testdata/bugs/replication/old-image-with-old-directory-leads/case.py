"""replicas goes from 3 to 1 and back to 3. The former sole voter returns in a partition, on an image from the time of one copy that
includes its directory file. CONTROL=1 gives it the current directory file."""
import shutil, time

from harness import IS_CONTROL, log_event, require_condition
from harness.network import restore_network
from harness.services.tls_nodes import (
    LISTED_PAYMENTS, SINGLE_BOOKING, Node, all_nodes, copy_locks, create_nodes, isolate_node, log_cli_output, measure_commit_delay, run_case, set_up_case,
    start_services, wait_for_leader, wait_until_stable, write_directory)

set_up_case()

def run_old_image():
    payments, booking = create_nodes("payments", 3), Node("booking-1")
    def set_replica_count(replica_count):
        write_directory([{**LISTED_PAYMENTS, "replicas": replica_count}, SINGLE_BOOKING], all_nodes)
        if not booking.is_running():
            start_services(all_nodes)
        for node in all_nodes:
            node.get_value("reload_directory")
        return wait_until_stable(payments, replica_count)
    set_replica_count(3)
    booking.get_value("wait_for_call", CallID=booking.get_value("call", Key="before-image"))
    restored = set_replica_count(1)
    restored.stop_process()
    shutil.copytree(restored.data_directory, "image"), shutil.copy("directory.json", "image-directory.json"), copy_locks("image-directory.json")
    restored.start_process()
    set_replica_count(3).get_value("update", Key="on-three-copies")

    restored.stop_process(), restored.clear_shared_memory()
    restored.restore_disk_image("image")
    require_condition(measure_commit_delay(payments, "on-majority", 20) is not None, "the other nodes commit")
    isolate_node(restored)
    restored.start_process("-directory", "directory.json" if IS_CONTROL else "image-directory.json")
    viewed_keys, update_response = restored.list_keys(8), restored.send_command("update", Key="on-image")
    log_event(f"on the image: Update={update_response} CheckReady={restored.send_command('check_ready')}")
    restore_network()
    time.sleep(15)
    log_cli_output("status")
    final_keys = require_condition(wait_for_leader(payments).list_keys(), "View succeeds after the partition")
    confirmed_keys = ["before-image", "on-three-copies", "on-majority"] + ["on-image"] * ("value" in update_response)
    missing_keys = [key for key in confirmed_keys if key not in final_keys]
    return (not missing_keys and (viewed_keys is None or "on-majority" in viewed_keys), "the old image catches up before it answers; no confirmed row is missing",
            f"View on the image={viewed_keys}; missing confirmed rows={missing_keys}")

run_case(run_old_image)
