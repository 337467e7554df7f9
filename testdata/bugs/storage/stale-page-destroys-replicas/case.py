"""One disk of three returns the previous version of one page. The other two replicas are intact."""
import time

from harness import IS_CONTROL, report_result, wait_until
from harness.services.ledger import Cluster, build_query, set_up_case

set_up_case()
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

    def has_confirmed_row(node):
        with open(cluster.get_database_path(node, instance), "rb") as file:
            return CONFIRMED_NOTE.encode() in file.read()

    cluster.start_all_nodes()
    (instance, preferred_node), = cluster.wait_for_stable_leaders().items()
    cluster.run_steps(preferred_node, instance, "migrate", ["CREATE TABLE charges (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO charges VALUES (1, 'first')"])
    page_number = cluster.run_steps(preferred_node, instance, "view", [build_query("SELECT rootpage FROM sqlite_schema WHERE name = 'charges'")])[0][0]
    earlier_page = restart_preferred_node(lambda file: file.read(PAGE_BYTES))
    cluster.run_steps(cluster.wait_for_stable_leaders()[instance], instance, "update", [f"INSERT INTO charges VALUES (2, '{CONFIRMED_NOTE}')"])
    restart_preferred_node(lambda file: IS_CONTROL or file.write(earlier_page))
    leader = cluster.wait_for_stable_leaders()[instance]
    first_ids = wait_until(read_charge_ids, 10)
    print("Update:", cluster.send_steps(leader, instance, "update", ["INSERT INTO charges VALUES (3, 'third')"]))
    time.sleep(8)
    final_ids = wait_until(read_charge_ids, 30)
    intact_count = sum(has_confirmed_row(node) for node in cluster.nodes if node != preferred_node)
template = "View returns {}; after one more Update it returns {}; {} of the 2 intact disks have charge 2"
report_result(template.format([1, 2], [1, 2, 3], 2), template.format(first_ids, final_ids or "only errors", intact_count))
