"""A service grows from one copy to three. The former sole voter returns on its old image with its old directory, in a partition with one
spare node on an empty disk. The control leaves that spare node stopped, which is the input of A19."""
import shutil, time

from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.network import partition_hosts, restore_network
from harness.services.tls_nodes import (
    DNS_PAYMENTS, copy_locks, create_nodes, dns_records, find_leader, log_cli_output, measure_commit_delay, run_case, set_up_case, start_nodes,
    start_services, wait_until_stable, write_directory)

set_up_case()

def run_old_image():
    payments = dns_records["payments"] = create_nodes("payments", 4)
    for path in ("directory.json", "old-directory.json"):
        write_directory([{**DNS_PAYMENTS, "replicas": 1}], [], path)
    start_services(payments), copy_locks("old-directory.json")
    restored = wait_until_stable(payments, 1)
    restored.get_value("update", Key="before-image")
    restored.stop_process(), shutil.copytree(restored.data_directory, "image"), restored.start_process()
    write_directory([{**DNS_PAYMENTS, "replicas": 3}], [])
    for node in payments:
        node.get_value("reload_directory")
    wait_until_stable(payments).get_value("update", Key="on-three-copies")

    voters = [node for node in payments if node is not restored and any(replica["has_data"] for replica in node.list_replicas())]
    require_condition(len(voters) == 2, "the restored node is one of three voters")
    image_side = [node for node in payments if node not in voters]
    for node in image_side:
        node.stop_process(), node.clear_shared_memory(), shutil.rmtree(node.data_directory)
    restored.restore_disk_image("image")
    partition_hosts(image_side, voters)
    start_nodes([restored] if IS_CONTROL else image_side, "-directory", "old-directory.json")
    has_committed = measure_commit_delay([restored], "on-image", 10) is not None
    log_event(f"the image has committed: {has_committed}; its View returns {restored.list_keys(1)}")
    restore_network()
    time.sleep(8)
    status_exit_status = log_cli_output("status")
    keys = wait_until(lambda: (leader := find_leader(payments)) and leader.list_keys(), 15)
    return (not has_committed, "the old image confirms no commit",
            f"on-image confirmed={has_committed}; rows afterwards={keys}; exit status of `callkernel status`={status_exit_status}")

run_case(run_old_image)
