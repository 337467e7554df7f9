"""Commits as root to an ext4 volume whose only free space is its reserved blocks. With CONTROL=1, the same free space is not reserved."""
import os, subprocess
from cluster import IS_CONTROL, Cluster, report_result
from volume import mount_volume

NAME, FREE_BYTES = "payments-1", 200 << 20

with Cluster([NAME], node_services=["payments"]) as cluster:
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-m", "0" if IS_CONTROL else "5", f"{NAME}.img", "5G"], check=True, capture_output=True)
    mount_volume(cluster, NAME)
    cluster.start_processes()
    assert cluster.wait_for_kernel(NAME, 30)
    volume = cluster.get_data_directory(NAME)
    with open(f"{volume}/other-data", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, os.statvfs(volume).f_bfree * 4096 - FREE_BYTES)
    print(os.statvfs(volume))
    replies = [cluster.send_request(NAME, "update", sql="REPLACE INTO padding VALUES (1, randomblob(500000))") for _ in range(40)]
    print(replies[-1])
    report_result("failure_count=0", f"failure_count={sum('error' in reply for reply in replies)}")
