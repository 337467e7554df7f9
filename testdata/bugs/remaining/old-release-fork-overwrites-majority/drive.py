"""As known/old-image-overwrites-majority, in a rolling upgrade: the two real voters are upgraded, while the old image and the two spare
nodes have 0579392. The control keeps the old image stopped during the partition.

Both voters must keep their databases: they install no snapshot, do not exit, and serve the confirmed row through View once the operator
has given the other nodes empty disks. A search of the files would also find the row in a file that the replica no longer uses."""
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
    log_offsets = {node: os.path.getsize(node.name + ".log") for node in voters}
    def list_violations():
        logs = {node: pathlib.Path(node.name + ".log").read_bytes()[log_offsets[node]:].decode() for node in voters}
        return [f"{node.name} has exited" for node in voters if not node.is_running()] + [
            f"{node.name}: {event}" for node in voters for event in ("snapshot is installed", "replica is removed", "replica is discarded")
            if not IS_CONTROL and event in logs[node]]
    dns_records.update({("payments", node.address): payments for node in image_side})
    restore_network()
    log_event("the partition has ended")
    violations = wait_until(list_violations, int(os.environ.get("OBSERVATION_SECONDS", "30")), 0.5)
    if log_cli_output("status") == 0 and not IS_CONTROL:
        violations.append("`callkernel status` exits with 0")
    log_event(f"nodes whose files contain the row: {[node.name for node in payments if any(b'on-majority' in path.read_bytes() for path in node.data_directory.rglob('payments.0.db*'))]}")
    if not IS_CONTROL:  # The operator chooses the history of the voters.
        kill_nodes([node for node in image_side if node.is_running()])
        for node in image_side:
            shutil.rmtree(node.data_directory), node.clear_shared_memory()
        start_nodes(image_side)
    keys = wait_until(lambda: (leader := find_leader(payments)) and leader.list_keys(), 45)
    if "on-majority" not in (keys or []):
        log_cli_output("status")
        violations.append(f"View returns keys={keys and sorted(set(keys))}")
    return not violations, "both voters keep their databases, and View returns the confirmed row on-majority", f"violations={violations}"

run_case(run_old_image)
