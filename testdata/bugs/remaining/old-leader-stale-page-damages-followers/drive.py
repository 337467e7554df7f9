"""In a rolling upgrade, the disk of a 0579392 leader returns the previous version of one page. Both followers are upgraded and intact.
In the control the leader is upgraded too."""
import os, shutil, time
from cluster import Cluster, build_query, report_result, wait_until

PAGE_BYTES, CONFIRMED_NOTE = 4096, "the second charge, which the client saw confirmed"

with Cluster() as cluster:
    def read_charge_ids():
        replies = [cluster.send_steps(node, instance, "view", [build_query("SELECT id FROM charges")], 1) for node in cluster.nodes]
        return next(([row[0] for row in reply["value"]] for reply in replies if "value" in reply), None)

    def restart_preferred_node(access_file):
        cluster.stop_node(preferred_node)
        with open(cluster.get_database_path(preferred_node, instance), "r+b") as file:
            file.seek((page_number - 1) * PAGE_BYTES)
            result = access_file(file)
        cluster.start_node(preferred_node)
        wait_until(lambda: cluster.find_leaders(3) == {instance: preferred_node}, 30)
        return result

    def install_executable(path):
        os.remove("sqlnode")
        shutil.copy(path, "sqlnode")

    shutil.copy("sqlnode", "new-sqlnode")
    leader_executable = "new-sqlnode" if os.environ.get("CONTROL") == "1" else os.environ["OLD_EXECUTABLE"]
    install_executable(leader_executable)
    cluster.start_all_nodes()
    (instance, preferred_node), = cluster.wait_for_stable_leaders().items()
    install_executable("new-sqlnode")
    for node in set(cluster.nodes) - {preferred_node}:
        cluster.stop_node(node), cluster.start_node(node), cluster.wait_for_stable_leaders(stable_seconds=1)
    install_executable(leader_executable)
    wait_until(lambda: cluster.find_leaders(3) == {instance: preferred_node}, 30)
    cluster.run_steps(preferred_node, instance, "migrate", ["CREATE TABLE charges (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO charges VALUES (1, 'first')"])
    page_number = cluster.run_steps(preferred_node, instance, "view", [build_query("SELECT rootpage FROM sqlite_schema WHERE name = 'charges'")])[0][0]
    earlier_page = restart_preferred_node(lambda file: file.read(PAGE_BYTES))
    cluster.run_steps(cluster.wait_for_stable_leaders()[instance], instance, "update", [f"INSERT INTO charges VALUES (2, '{CONFIRMED_NOTE}')"])
    restart_preferred_node(lambda file: file.write(earlier_page))
    leader = cluster.wait_for_stable_leaders()[instance]
    print("Update:", cluster.send_steps(leader, instance, "update", ["INSERT INTO charges VALUES (3, 'third')"]))
    time.sleep(4)
    final_ids = wait_until(read_charge_ids, 12)
print("View:", final_ids or "only errors")
report_result("View returns charge 2: True", f"View returns charge 2: {2 in (final_ids or [])}")
