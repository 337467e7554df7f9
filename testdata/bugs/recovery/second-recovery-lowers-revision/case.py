"""One backup is recovered twice. No system can order the two if no peer learns of the first, so this asserts the default: a recovery
that reaches no peer is refused without --force, and with a peer the second one has a higher generation, whatever the clocks show."""
import os, shutil, subprocess

from harness import report_result
from harness.services.event_log import Cluster, set_up_case

set_up_case()
REVISION_BITS = 44

def recover_backup(cluster):
    data_directory, path = cluster.get_data_directory("booking-1"), cluster.get_database_path("booking-1")
    shutil.rmtree(data_directory), os.mkdir(data_directory), shutil.copy("backup.db", path)
    return subprocess.run(["bin/callkernel", "recover", "--database", path, "--directory", "directory.yaml", "--insecure", "--timeout", "3s"],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

def recover_and_read_generation(cluster, call_id):
    print(recover_backup(cluster).stdout.splitlines()[0])
    cluster.start_nodes("booking-1")
    revision = cluster.run_request("booking-1", "status", id=call_id)["revision"]
    cluster.stop_node("booking-1")
    return revision >> REVISION_BITS

with Cluster(["booking-1", "payments-1"]) as cluster:
    cluster.start_nodes()
    cluster.wait_for_state("booking-1", cluster.run_request("booking-1", "call", method="charge", name="order-1"))
    cluster.stop_node("payments-1")
    call_id = cluster.run_request("booking-1", "call", method="charge", name="order-2")
    subprocess.run(["bin/callkernel", "backup", "--database", cluster.get_database_path("booking-1"), "backup.db"], check=True)
    cluster.stop_node("booking-1")
    without_peer = recover_backup(cluster)
    is_refused = without_peer.returncode != 0 and "no peer has answered" in without_peer.stdout
    cluster.start_nodes("payments-1")
    generations = [recover_and_read_generation(cluster, call_id) for _ in range(2)]
report_result("refused without a peer: True, generations [1, 2]", f"refused without a peer: {is_refused}, generations {generations}")
