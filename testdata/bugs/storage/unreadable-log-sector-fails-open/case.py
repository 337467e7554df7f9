"""One block of a follower's replication log returns EIO, like a bad sector. The other two replicas are intact. In the control that
block reads as zeros."""
import glob, os

from harness import IS_CONTROL, report_result, wait_until
from harness.disks import BLOCK_BYTES
from harness.processes import read_log
from harness.services.ledger import Cluster, set_up_case

set_up_case()
VOLUME_MIB = 64


def damage_log_tail(cluster, node):
    """Damages the last block of the log, which holds no entry."""
    path = max(glob.glob(cluster.get_log_directory(node) + "/log*"), key=os.path.getsize)
    block_index = os.path.getsize(path) // BLOCK_BYTES - 1
    with open(path, "rb") as file:
        assert not any(os.pread(file.fileno(), BLOCK_BYTES, block_index * BLOCK_BYTES)), f"block_index={block_index} of {path} is in use"
    cluster.volumes[node].damage_block(path, block_index, is_unreadable=not IS_CONTROL)


with Cluster(volume_mib=VOLUME_MIB) as cluster:
    cluster.start_all_nodes()
    (instance, leader), = cluster.wait_for_stable_leaders().items()
    cluster.run_steps(leader, instance, "migrate", ["CREATE TABLE accounts AS SELECT 100 AS balance"])
    follower = next(node for node in cluster.nodes if node != leader)
    cluster.stop_node(follower)
    damage_log_tail(cluster, follower)
    cluster.start_node(follower)
    has_replica = bool(wait_until(lambda: any(replica["has_data"] for replica in cluster.list_replicas(follower)), 15))
    print(read_log(follower).splitlines()[-1])
report_result("the follower starts: True", f"the follower starts: {has_replica}")
