"""The directory's only service lists six instances with one copy each, and loses every disk. Only one backup is restored, and its node
starts first. The control restores all."""
import time

from harness import IS_CONTROL, require_condition, wait_until
from harness.services.scripted import (
    destroy_nodes, list_nodes, nodes, restore_backup, run_case, run_cli, send_to_instance, set_up_case, start_cluster, start_nodes)

set_up_case()

def run_restore():
    start_cluster({"payments": {"node_count": 6, "replicas": 1}})
    names = list_nodes("payments")
    for name in names:
        send_to_instance(name, "execute", statement="INSERT INTO requests VALUES ('original', '')")
    time.sleep(3)
    for name in names:
        run_cli("backup", "--database", nodes[name].get_database_path(name), name + ".db").check_returncode()
    destroy_nodes(names)
    for name in names if IS_CONTROL else names[:1]:
        restore_backup(name + ".db", name, name)
    require_condition(start_nodes(names[:1]) and start_nodes(names[1:]), "the nodes start")
    def is_empty(name):
        return nodes[name].send_command("select", 0.5, instance=name, statement="SELECT count(*) FROM requests").get("value") == [[0]]
    return {"empty reads": []}, {"empty reads": wait_until(lambda: list(filter(is_empty, names)), 30) or []}

run_case(run_restore)
