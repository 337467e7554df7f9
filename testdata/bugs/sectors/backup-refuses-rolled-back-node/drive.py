"""One node of three is upgraded from 0579392 and rolled back. A backup of its healthy replica must succeed. The control omits the upgrade."""
import os, subprocess
from cluster import Cluster, report_result

NODE, EXECUTABLE_DIRECTORY = "node-1", os.environ["EXECUTABLE_DIRECTORY"]
OLD_EXECUTABLE = f"{EXECUTABLE_DIRECTORY}/sqlnode-old"
os.rename("sqlnode", "sqlnode-new")
os.symlink(OLD_EXECUTABLE, "sqlnode")
with Cluster() as cluster:
    cluster.start_all_nodes()
    [instance] = cluster.wait_for_stable_leaders(stable_seconds=1)
    for executable in (OLD_EXECUTABLE if os.environ.get("CONTROL") == "1" else "sqlnode-new", OLD_EXECUTABLE):
        cluster.stop_node(NODE)
        os.remove("sqlnode")
        os.symlink(executable, "sqlnode")
        cluster.start_node(NODE)
        cluster.wait_for_stable_leaders(stable_seconds=1)
    backup = subprocess.run([f"{EXECUTABLE_DIRECTORY}/callkernel", "backup", "--database", cluster.get_database_path(NODE, instance), "backup.db"])
report_result({"exit_status": 0}, {"exit_status": backup.returncode})
