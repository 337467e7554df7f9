"""Commits as root to an ext4 volume whose only free space is its reserved blocks. With CONTROL=1, the same free space is not reserved."""
import os

from harness import IS_CONTROL, report_result
from harness.services.event_log import Cluster, set_up_case

set_up_case()
NAME, FREE_BYTES = "payments-1", 200 << 20

with Cluster([NAME], node_services=["payments"]) as cluster:
    cluster.create_volume(NAME, 5 << 10, ["-m", "0" if IS_CONTROL else "5"])
    cluster.start_nodes()
    assert cluster.wait_for_kernel(NAME, 30)
    volume = cluster.get_data_directory(NAME)
    with open(f"{volume}/other-data", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, os.statvfs(volume).f_bfree * 4096 - FREE_BYTES)
    print(os.statvfs(volume))
    replies = [cluster.send_request(NAME, "update", sql="REPLACE INTO padding VALUES (1, randomblob(500000))") for _ in range(40)]
    print(replies[-1])
    report_result("failure_count=0", f"failure_count={sum('error' in reply for reply in replies)}")
