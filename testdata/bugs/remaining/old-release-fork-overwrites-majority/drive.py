"""As known/old-image-overwrites-majority, in a rolling upgrade: the two real voters are upgraded, while the old image and the two spare
nodes have 0579392. The control keeps the old image stopped during the partition."""
from cluster import *

OLD_RELEASE = ("-release", "")  # The flag selects bin/testnode-next.

def run_old_image():
    shutil.copy(os.environ["OLD_EXECUTABLE"], "bin/testnode-next")
    payments = dns_records["payments"] = create_nodes("payments", 5)
    def set_replica_count(replica_count):
        write_directory([{**DNS_PAYMENTS, "replicas": replica_count}], [])
        for node in payments:
            node.get_value("reload_directory")
        return wait_until_stable(payments, replica_count)
    write_directory([{**DNS_PAYMENTS, "replicas": 3}], [])
    start_nodes(payments, *OLD_RELEASE)
    require_condition(init_payments() == 0, "init succeeds")
    wait_for_leader(payments, 3)
    restored = set_replica_count(1)
    restored.stop_process(), shutil.copytree(restored.data_directory, "image"), restored.start_process(*OLD_RELEASE)
    set_replica_count(3)
    voters = [node for node in payments if node is not restored and any(replica["has_data"] for replica in node.list_replicas())]
    image_side = [node for node in payments if node not in voters]
    require_condition(len(voters) == 2, "the restored node is one of three voters")
    for node in voters:
        node.stop_process(), node.start_process(), wait_for_leader(payments, 3)
    restored.stop_process(), restored.clear_shared_memory()
    shutil.rmtree(restored.data_directory), os.rename("image", restored.data_directory)
    require_condition(measure_commit_delay(voters, "on-majority", 20) is not None, "the two voters commit")
    partition_nodes(image_side, voters)
    dns_records.update({("payments", node.address): image_side for node in image_side})  # DNS omits the unreachable nodes.
    if not IS_CONTROL:
        restored.start_process(*OLD_RELEASE)
        wait_for_leader(image_side, 3, 60)
        for index in range(100):  # The log of the fork becomes the longer one.
            require_condition(measure_commit_delay(image_side, "on-image", 10) is not None, "the fork commits")
        for node in image_side:
            node.send_command("shutdown_for_restart"), node.stop_process(), node.start_process(*OLD_RELEASE), wait_for_leader(image_side, 3)
    dns_records.update({("payments", node.address): payments for node in image_side})
    restore_network()
    log_event("the partition has ended")
    time.sleep(15)
    status_exit_status = log_cli_output("status")
    intact_nodes = [node.name for node in payments if any(b"on-majority" in path.read_bytes() for path in node.data_directory.rglob("payments.0.db*"))]
    return bool(intact_nodes), "a replica has the confirmed row on-majority", f"nodes with that row={intact_nodes}; exit status of `callkernel status`={status_exit_status}"

run_case(run_old_image)
