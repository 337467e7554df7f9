"""A follower is killed just after it has installed a snapshot, and needs another snapshot when it returns."""
import os, time

from harness import IS_CONTROL, report_result, wait_until
from harness.disks import mount_tmpfs, resize_tmpfs
from harness.processes import read_log, run_command
from harness.services.ledger import Cluster, set_up_case

set_up_case()
DATABASE_MIB, VOLUME_MIB = 200, 590

with Cluster() as cluster:
    def run_update(sql):
        if not wait_until(lambda: any("value" in cluster.send_steps(node, instance, "update", [sql], 30) for node in cluster.processes), 60):
            raise TimeoutError(f"{sql!r} did not commit within 60 s")

    def rewrite_all_rows():
        for index in range(DATABASE_MIB // 4):
            run_update(f"REPLACE INTO blobs VALUES ({index}, randomblob(4 << 20))")

    def wait_for_installation(earlier_inode):
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            try:
                if os.stat(path).st_ino != earlier_inode:
                    return
            except FileNotFoundError:
                pass
            time.sleep(0.001)
        raise TimeoutError("no snapshot was installed within 60 s")

    for node in cluster.nodes:
        mount_tmpfs(cluster.get_data_directory(node), 1024)
    cluster.start_all_nodes()
    (instance, leader), = cluster.wait_for_stable_leaders().items()
    follower = next(node for node in cluster.nodes if node != leader)
    path = cluster.get_database_path(follower, instance)
    run_update("CREATE TABLE IF NOT EXISTS blobs (id INTEGER PRIMARY KEY, data BLOB)")
    rewrite_all_rows()
    if not wait_until(lambda: os.path.exists(path) and os.path.getsize(path) > DATABASE_MIB << 20, 60):
        raise TimeoutError(f"{follower} did not catch up within 60 s")
    cluster.wait_for_stable_leaders(stable_seconds=1)
    resize_tmpfs(cluster.get_data_directory(follower), VOLUME_MIB)
    cluster.kill_node(follower)
    rewrite_all_rows()
    inode = os.stat(path).st_ino
    cluster.start_node(follower)
    wait_for_installation(inode)
    if IS_CONTROL:
        cluster.wait_for_stable_leaders()
    cluster.kill_node(follower)
    rewrite_all_rows()
    cluster.start_node(follower)
    has_recovered = wait_until(lambda: cluster.find_leaders(3), 25)
    print(run_command("ls", "-lh", os.path.dirname(path)), *read_log(follower).splitlines()[-1:], sep="\n")
report_result("3 copies", "3 copies" if has_recovered else "2 copies after 25 s")
