"""replicas goes from 3 to 1 and back to 3 in a service of five nodes. The former sole voter returns on a disk image from the time of one
copy, with the current directory, in a partition with the two spare nodes. CONTROL=1 takes the image after the return to three copies.

WITH_PEER=1 adds another service, which fences the instance afterwards."""
import contextlib, os, shutil, sqlite3, time

from harness import IS_CONTROL, log_event, require_condition
from harness.cli import run_cli_with_tls
from harness.network import partition_hosts, restore_network
from harness.services.tls_nodes import (
    DNS_PAYMENTS, SINGLE_BOOKING, Node, all_nodes, create_nodes, dns_records, log_cli_output, measure_commit_delay, run_case, set_up_case, start_services,
    wait_until_stable, write_directory)

set_up_case()

def read_replica_keys(node):
    """Returns the keys in a backup of the node's replica."""
    backup_path = node.name + ".backup"
    run_cli_with_tls("backup", "--database", next(node.data_directory.rglob("payments.0.db")), backup_path, directory="").check_returncode()
    with contextlib.closing(sqlite3.connect(backup_path)) as database:
        return sorted({key for key, in database.execute("SELECT key FROM entries")})

def list_replica_holders(nodes):
    return [node for node in nodes if any(replica["has_data"] for replica in node.list_replicas())]

def copy_disk_image(node):
    node.stop_process(), shutil.copytree(node.data_directory, "image"), node.start_process()

def run_old_image():
    payments = dns_records["payments"] = create_nodes("payments", 5)
    peers = [Node("booking-1")] if os.environ.get("WITH_PEER") == "1" else []
    def set_replica_count(replica_count):
        write_directory([{**DNS_PAYMENTS, "replicas": replica_count}] + [SINGLE_BOOKING] * len(peers), peers)
        for node in all_nodes:
            node.get_value("reload_directory")
        return wait_until_stable(payments, replica_count)
    write_directory([{**DNS_PAYMENTS, "replicas": 3}] + [SINGLE_BOOKING] * len(peers), peers)
    start_services(all_nodes)
    wait_until_stable(payments).get_value("update", Key="before-image")
    restored = set_replica_count(1)
    if not IS_CONTROL:
        copy_disk_image(restored)
    set_replica_count(3)
    if IS_CONTROL:
        copy_disk_image(restored)
    wait_until_stable(payments).get_value("update", Key="on-three-copies")

    voters = [node for node in list_replica_holders(payments) if node is not restored]
    image_side = [node for node in payments if node not in voters]
    require_condition(len(voters) == 2, "the restored node is one of three voters")
    restored.stop_process(), restored.clear_shared_memory()
    restored.restore_disk_image("image")
    require_condition(measure_commit_delay(voters, "on-majority", 20) is not None, "the two voters commit")
    partition_hosts(image_side, voters + peers)
    dns_records.update({("payments", node.address): image_side for node in image_side})  # DNS omits the unreachable nodes.
    restored.start_process()
    commit_delay = measure_commit_delay(image_side, "on-image", 45)
    log_event(f"seconds until the side of the image committed: {commit_delay}")
    time.sleep(10)
    dns_records.update({("payments", node.address): payments for node in image_side})
    restore_network()
    time.sleep(30)
    status_exit_status = log_cli_output("status")
    keys_by_node = require_condition({node.name: read_replica_keys(node) for node in list_replica_holders(payments)}, "a node has a replica")
    confirmed_keys = {"before-image", "on-three-copies", "on-majority"} | ({"on-image"} if commit_delay is not None else set())
    return (all(confirmed_keys <= set(keys) for keys in keys_by_node.values()), f"every replica has the confirmed rows {sorted(confirmed_keys)}",
            f"{keys_by_node}; exit status of `callkernel status`={status_exit_status}")

run_case(run_old_image)
