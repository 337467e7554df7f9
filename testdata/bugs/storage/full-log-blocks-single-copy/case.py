"""Another file fills the disk of a service of one node, which then runs one-row Updates."""
import collections, contextlib

from harness import IS_CONTROL, report_result
from harness.disks import mount_tmpfs
from harness.services.ledger import INSTANCE, Cluster, set_up_case

set_up_case()

with Cluster(node_count=1) as cluster:
    [node] = cluster.nodes
    directory = cluster.get_data_directory(node)
    mount_tmpfs(directory, 32)
    cluster.start_node(node)
    cluster.wait_for_stable_leaders()[INSTANCE]
    cluster.run_steps(node, INSTANCE, "migrate", ["CREATE TABLE items (value)"], 30)
    # The WAL reaches its usual size of 4 MiB, and is reused from then on.
    cluster.run_steps(node, INSTANCE, "update", ["INSERT INTO items VALUES (zeroblob(4500 * 1024))"], 30)
    cluster.run_steps(node, INSTANCE, "update", ["INSERT INTO items VALUES (1)"], 30)
    if not IS_CONTROL:
        with contextlib.suppress(OSError), open(f"{directory}/other-file", "wb", buffering=0) as other_file:
            while True:
                other_file.write(bytes(4096))
    codes = collections.Counter()
    while codes.total() < 300 and codes.total() - codes["ok"] < 3:
        reply = cluster.send_steps(node, INSTANCE, "update", ["INSERT INTO items VALUES (1)"], 5)
        codes["ok" if "value" in reply else reply["code"] or reply["error"]] += 1
        if "error" in reply:
            print("Update with a timeout of 5 s:", reply["error"])
    print(dict(codes), "problem:", [replica.get("problem") for replica in cluster.list_replicas(node)])
blocked_count = codes["context deadline exceeded"]
report_result("0 Updates block until their timeout", f"{blocked_count} Updates block until their timeout")
