"""One block of the leader's database file returns EIO, like a bad sector. The other two replicas are intact.
In the control that block reads as zeros."""
from harness import IS_CONTROL, report_result, wait_until
from harness.processes import read_log
from harness.services.ledger import Cluster, build_query, set_up_case

set_up_case()

with Cluster(volume_mib=64) as cluster:
    def send_to_all_nodes(mode, step):
        return [reply for node in cluster.nodes if (reply := cluster.send_steps(node, instance, mode, [step], 1)).get("code") != "moved"]

    def has_succeeded(mode, step):
        return any("value" in reply for reply in send_to_all_nodes(mode, step))

    cluster.start_all_nodes()
    (instance, leader), = cluster.wait_for_stable_leaders().items()
    cluster.run_steps(leader, instance, "migrate", ["""CREATE TABLE padding_before AS SELECT zeroblob(3000000);
        CREATE TABLE accounts AS SELECT 100 AS balance, randomblob(3000); CREATE TABLE padding_after AS SELECT zeroblob(3000000)"""])
    page_number = cluster.run_steps(leader, instance, "view", [build_query("SELECT rootpage FROM sqlite_schema WHERE name = 'accounts'")])[0][0]
    cluster.stop_node(leader)
    cluster.volumes[leader].damage_block(cluster.get_database_path(leader, instance), page_number - 1, is_unreadable=not IS_CONTROL)
    cluster.start_node(leader)
    wait_until(lambda: cluster.find_leaders(3) == {instance: leader}, 30)
    query = build_query("SELECT balance FROM accounts")
    can_read = bool(wait_until(lambda: has_succeeded("view", query), 30))
    print("View:", send_to_all_nodes("view", query), "problems:", [replica.get("problem") for node in cluster.nodes for replica in cluster.list_replicas(node)])
    wait_until(lambda: has_succeeded("update", "UPDATE accounts SET balance = 101"), 20)
    is_replaced = bool(wait_until(lambda: "snapshot is installed" in read_log(leader).split("shutdown:")[-1], 30))
template = "a View succeeds within 30 s: {}; the replica is replaced within 30 s of an Update of the page: {}"
report_result(template.format(True, True), template.format(can_read, is_replaced))
