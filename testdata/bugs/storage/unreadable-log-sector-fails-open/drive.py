"""One block of a follower's replication log returns EIO, like a bad sector. The other two replicas are intact. In the control that
block reads as zeros."""
import fcntl, glob, os, struct, subprocess
from cluster import Cluster, report_result, run_command, wait_until

VOLUME_MIB, BLOCK_BYTES = 64, 4096
LAST_BLOCK = (VOLUME_MIB << 20) // BLOCK_BYTES - 1
LOOP_SET_STATUS64, LOOP_GET_STATUS64, LOOP_INFO_BYTES, SIZE_LIMIT_OFFSET = 0x4C04, 0x4C05, 232, 32


def damage_log_tail(cluster, node):
    """Maps the last block of the log, which holds no entry, to the volume's last block, which the loop device then excludes."""
    path = max(glob.glob(cluster.get_log_directory(node) + "/log*"), key=os.path.getsize)
    block_index = os.path.getsize(path) // BLOCK_BYTES - 1
    with open(path, "rb") as file:
        assert not any(os.pread(file.fileno(), BLOCK_BYTES, block_index * BLOCK_BYTES)), f"block_index={block_index} of {path} is in use"
    path = os.path.relpath(path, cluster.get_data_directory(node))
    cluster.unmount_volume(node)
    run_command("debugfs", "-w", "-R", f"bmap {path} {block_index} {LAST_BLOCK}", f"{node}.img", stderr=subprocess.DEVNULL)
    subprocess.run(["e2fsck", "-fy", f"{node}.img"], capture_output=True)  # It corrects the block bitmap.
    cluster.mount_volume(node)
    if os.environ.get("CONTROL") == "1":
        return
    with open(run_command("losetup", "--noheadings", "--output", "NAME", "--associated", f"{node}.img"), "rb") as device:
        status = bytearray(LOOP_INFO_BYTES)
        fcntl.ioctl(device, LOOP_GET_STATUS64, status)
        struct.pack_into("Q", status, SIZE_LIMIT_OFFSET, LAST_BLOCK * BLOCK_BYTES)
        fcntl.ioctl(device, LOOP_SET_STATUS64, status)


with Cluster(volume_mib=VOLUME_MIB) as cluster:
    cluster.start_all_nodes()
    (instance, leader), = cluster.wait_for_stable_leaders().items()
    cluster.run_steps(leader, instance, "migrate", ["CREATE TABLE accounts AS SELECT 100 AS balance"])
    follower = next(node for node in cluster.nodes if node != leader)
    cluster.stop_node(follower)
    damage_log_tail(cluster, follower)
    cluster.start_node(follower)
    has_replica = bool(wait_until(lambda: any(replica["has_data"] for replica in cluster.list_replicas(follower)), 15))
    print(cluster.read_log(follower).splitlines()[-1])
report_result("the follower starts: True", f"the follower starts: {has_replica}")
