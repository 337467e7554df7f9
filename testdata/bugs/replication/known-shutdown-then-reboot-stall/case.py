"""Shutdown returns nil on a node from DNS, its disk is deleted, and another node reboots at once. CONTROL=1 reboots it after 15 s."""
import shutil, time

from harness import IS_CONTROL, report_verdict, wait_until
from harness.processes import read_log
from harness.services.call_trees import Cluster, set_up_case

set_up_case()

with Cluster(uses_dns=True) as cluster:
    def list_committing_instances():
        return {instance for instance, node in cluster.get_leaders().items()
                if instance.startswith("ledger") and "error" not in cluster.send_operation(node, "increment", 300, instance=instance)}

    time.sleep(5)
    if cluster.stop_node("ledger-0") != 0:
        assert "replicas_needed" in read_log("ledger-0")
        report_verdict(True, "no stall after Shutdown returns nil", "Shutdown returns ErrReplicasNeeded")
    shutil.rmtree("data/ledger-0")
    cluster.set_listed_nodes([node for node in cluster.nodes if node != "ledger-0"])
    time.sleep(15 if IS_CONTROL else 0)
    cluster.kill_node("ledger-1")
    cluster.hosts["ledger-1"].clear_shared_memory()
    cluster.start_node("ledger-1")
    wait_until(lambda: len(list_committing_instances()) == 4, 40)
    count = len(list_committing_instances())
report_verdict(count >= 4, "4 of 4 instances commit, since Shutdown returned nil", f"{count} of 4 within 40 s")
