"""Each scenario attempts what release b445def9 allowed, while runs are open in every shard. It requires the refusal, and then one call
and one row for each idempotency key."""
import concurrent.futures, glob, json, os, shutil, signal, time

from harness import IS_CONTROL
from harness.http_client import NO_RESPONSE
from harness.services.shards import OLD_EXECUTABLE, check_condition, check_text, check_within_timeout

SHARDS = {"payments-1": "0-511", "payments-2": "512-1023", "payments-3": "", "payments-4": ""}
MOVED_SHARDS = {**SHARDS, "payments-1": "0-127", "payments-2": "128-1023"}
MERGED_SHARDS = {**SHARDS, "payments-1": "0-1023", "payments-2": ""}
MOVE_REFUSAL = 'a shard never changes its instance; set "shards" to "0-511" on payments-1 and "512-1023" on payments-2'


def get_owner(_, shard):
    return "payments-1" if shard < 512 else "payments-2"

def omit_instance(name):
    return {other: ranges for other, ranges in SHARDS.items() if other != name}

def start_with_open_runs(cluster, shards=SHARDS, **settings):
    cluster.start_services(shards, **settings)
    cluster.submit_calls("booking-1", "hold")

def require_refused_reload(cluster, shards, expected_text, **settings):
    """Gives shards to every node. Those of payments refuse it, and the caller routes by the lock."""
    cluster.write_directory(shards, [*cluster.processes, "operator"], **settings)
    for node in cluster.processes:
        if node.startswith("payments"):
            check_text(expected_text, cluster.send_request(node, "reload").get("error"))
    cluster.get_value("booking-1", "reload")
    cluster.require_command(False, expected_text, "status")
    cluster.submit_calls("booking-1", "charge")
    cluster.submit_calls("payments-2", "charge")


def move_by_reload(cluster):
    start_with_open_runs(cluster)
    require_refused_reload(cluster, MOVED_SHARDS, MOVE_REFUSAL)
    cluster.distribute_directory(SHARDS)
    cluster.check_rows(get_owner)

def move_by_restart(cluster):
    """Each owner's node in turn gets the directory at a restart, so its instance fails over to a node with the earlier one."""
    start_with_open_runs(cluster)
    for node, signal_number in (("payments-1", signal.SIGTERM), ("payments-2", signal.SIGKILL)):
        cluster.stop_node(node, signal_number)
        cluster.write_directory(MOVED_SHARDS, [node])
        cluster.require_refused_start(node, MOVE_REFUSAL)
        cluster.submit_calls("booking-1", "charge")
        cluster.write_directory(SHARDS, [node])
        cluster.start_nodes([node])
        cluster.wait_until_healthy()
    cluster.check_rows(get_owner)

def move_to_new_instance(cluster):
    """Only a new node and the caller have a directory in which that node is the whole service."""
    start_with_open_runs(cluster, replicas=1)
    cluster.write_directory({"payments-5": "0-1023"}, ["payments-5", "booking-1", "operator"], replicas=1)
    cluster.start_nodes(["payments-5"])  # It has no lock.
    cluster.require_command(False, 'it omits instance "payments-1"', "init", "payments", "--wait", "5s")
    check_condition(cluster.get_value("payments-5", "rows") == {}, "payments-5 runs an instance")
    cluster.stop_node("payments-5")
    cluster.distribute_locks(["payments-5"])
    cluster.require_refused_start("payments-5", 'it omits instance "payments-1"')
    cluster.distribute_directory(SHARDS, replicas=1)
    cluster.submit_calls("booking-1", "charge")
    cluster.check_rows(get_owner)

def drain_owner(cluster):
    start_with_open_runs(cluster)
    for flags in ((), ("--abandon-keys", "--abandon-failed")):
        cluster.require_command(False, "owns shards 512-1023", "drain", "payments-2", *flags)
    require_refused_reload(cluster, {**omit_instance("payments-2"), "payments-1": "0-1023"}, 'it omits instance "payments-2"')
    cluster.distribute_directory(SHARDS)
    cluster.check_rows(get_owner)

def drain_abandoned_owner(cluster):
    """Only the removal of a whole service drains an owner. No Submit may reach that owner afterwards, or reopen its drain."""
    cluster.start_services(SHARDS)
    rows, key = sorted(cluster.list_rows()), cluster.create_key("payments-1", range(512, 1024))
    cluster.require_command(False, "owns shards 512-1023", "drain", "payments-2", "--abandon-keys")
    cluster.require_command(True, "", "drain", "payments-2", "--abandon-service")
    for node in ("payments-1", "payments-2"):
        response = cluster.send_request(node, "hold", key, timeout=3)
        check_condition("error" in response and response["code"] != NO_RESPONSE, f"Submit at {node} for the drained instance: {response}")
    cluster.require_command(True, "", "drain", "payments-2", "--abandon-service", "--wait", "3s")
    check_condition(sorted(cluster.list_rows()) == rows, "the drain or a Submit has changed the rows")

def omit_undrained_instance(cluster):
    start_with_open_runs(cluster)
    cluster.stop_node("payments-4", signal.SIGKILL)
    require_refused_reload(cluster, omit_instance("payments-4"), 'run "callkernel drain payments-4"')
    cluster.require_command(False, "is not lost", "retire", "payments-4", "--yes")
    cluster.write_directory(SHARDS, ["payments-4"])
    cluster.start_nodes(["payments-4"])
    cluster.distribute_directory(SHARDS)
    cluster.check_rows(get_owner)

def remove_and_relist(cluster):
    """Removes an instance without shards as documented, with a restart of a node that still lists it. Only a new name can follow it."""
    start_with_open_runs(cluster)
    cluster.require_command(True, "payments-4 is removed", "drain", "payments-4")
    cluster.require_command(False, "final", "drain", "payments-4", "--undo")
    cluster.distribute_locks(cluster.processes)
    cluster.stop_node("payments-3", signal.SIGKILL)
    cluster.start_nodes(["payments-3"])
    cluster.distribute_directory(omit_instance("payments-4"))
    check_condition(cluster.stop_node("payments-4") == 0, "Shutdown of the removed node has failed")
    cluster.wait_until_healthy()
    require_refused_reload(cluster, SHARDS, "a drained name is final")
    cluster.write_directory(SHARDS, ["payments-4"])
    cluster.require_refused_start("payments-4", "a drained name is final")
    shutil.rmtree("payments-4")
    cluster.require_refused_start("payments-4", "a drained name is final")
    with_new_name = {**omit_instance("payments-4"), "payments-5": ""}
    cluster.distribute_directory(with_new_name)
    cluster.write_directory(with_new_name, ["payments-5"])
    cluster.distribute_locks(["payments-5"])
    cluster.start_nodes(["payments-5"])
    cluster.init_services()
    cluster.check_rows(get_owner)

def change_instance_count(cluster):
    nodes = dict.fromkeys(SHARDS, "")
    start_with_open_runs(cluster, nodes, instances=2, keyed=True)
    require_refused_reload(cluster, nodes, 'set "instances: 2" and "keyed: true"', instances=4, keyed=True)
    cluster.stop_node("booking-1")
    cluster.start_nodes(["booking-1"])
    cluster.submit_calls("booking-1", "charge")
    cluster.distribute_directory(nodes, instances=2, keyed=True)
    cluster.check_rows(lambda _, shard: f"payments.{shard // 512}")

def retire_owner(cluster):
    """A lost single copy keeps its shards, through an empty successor. The lost database is refused when it returns."""
    cluster.start_services(SHARDS, replicas=1)
    cluster.stop_node("payments-2", signal.SIGKILL)
    shutil.move("payments-2", "lost-disk")
    cluster.require_command(False, "owns shards", "retire", "payments-2", "--yes", "--remove")
    check_within_timeout("the peers have retired payments-2", lambda: cluster.run_cli("retire", "payments-2", "--yes").returncode == 0)
    cluster.start_nodes(["payments-2"])
    check_condition(cluster.get_value("payments-2", "rows") == {}, "payments-2 has started empty without the command")
    cluster.require_command(True, "runs with an empty database", "retire", "payments-2", "--yes")
    cluster.wait_until_healthy()
    cluster.submit_calls("booking-1", "charge")
    check_condition(any(instance == "payments-2" for instance, _, _ in cluster.list_rows()), "the successor gets no call")
    cluster.stop_node("payments-2")
    shutil.move("payments-2", "successor-disk"), shutil.move("lost-disk", "payments-2")
    cluster.distribute_locks(["payments-2"])
    cluster.start_nodes(["payments-2"])
    check_within_timeout("the lost database is fenced", lambda: "has given the instance generation" in cluster.run_cli("status").stdout)
    check_condition(cluster.get_value("payments-2", "rows") == {}, "the retired database runs")

def replace_recreated_service(cluster):
    """init has created payments anew while no copy of its lock was reachable. With CONTROL=1, "init --replace" is the first command."""
    nodes = dict.fromkeys(omit_instance("payments-4"), "")
    lock_path = "operator.json.payments.lock"
    cluster.start_services(nodes, instances=1)
    original_id = json.loads(cluster.run_cli("init", "payments", "--json").stdout)[0]["id"]
    cluster.stop_node("booking-1")
    for node in nodes:
        cluster.stop_node(node, signal.SIGKILL)
        shutil.rmtree(node), os.remove(f"{node}.json.payments.lock")
    os.rename(lock_path, "original.lock")
    cluster.start_nodes(nodes)
    if not IS_CONTROL:
        cluster.require_command(True, "was created", "init", "payments")
    os.replace("original.lock", lock_path)
    cluster.require_command(True, "", "init", "payments", "--replace", original_id)
    cluster.distribute_locks(nodes)
    def list_running_nodes():
        return [node for node in nodes if cluster.send_request(node, "rows").get("value")]
    check_within_timeout("payments.0 runs or is fenced", lambda: list_running_nodes() or "callkernel recover" in cluster.run_cli("status").stdout)
    check_condition(not list_running_nodes(), "payments.0 runs with an empty database after init --replace, without a recovery")

def retire_beside_logs(cluster):
    """Every node loses the database of the only instance, but keeps its log. With CONTROL=1, the logs are lost too."""
    nodes = dict.fromkeys(omit_instance("payments-4"), "")
    cluster.start_services(nodes, instances=1)
    for node in nodes:
        cluster.stop_node(node, signal.SIGKILL)
        if IS_CONTROL:
            shutil.rmtree(node)
        for path in glob.glob(f"{node}/*.replicas/payments.0.db*"):
            os.remove(path)
    cluster.start_nodes(nodes)
    check_within_timeout("status reports the loss", lambda: "No node that responds has a" in cluster.run_cli("status").stdout)
    cluster.require_command(True, "runs with an empty database", "retire", "payments.0", "--yes", "--wait", "20s")

def separate_nodes(cluster):
    """The operation that replaces moves: the instances keep their names and shards, and other nodes take them over."""
    start_with_open_runs(cluster)
    settings, nodes = {"instances": len(SHARDS), "keyed": True}, dict.fromkeys(SHARDS, "")
    for node in ["booking-1", *SHARDS]:
        cluster.stop_node(node)
        cluster.write_directory(nodes, [node, "operator"], **settings)
        cluster.start_nodes([node])
        cluster.submit_calls("booking-1", "charge")
        cluster.wait_until_healthy()
    added = {"payments-5": "", "payments-6": ""}
    cluster.distribute_directory({**nodes, **added}, **settings)
    cluster.write_directory({**nodes, **added}, added, **settings)
    cluster.distribute_locks(added)
    cluster.start_nodes(added)
    cluster.wait_until_healthy()
    cluster.distribute_directory({"payments-3": "", "payments-4": "", **added}, **settings)
    for node in ("payments-1", "payments-2"):
        check_condition(cluster.stop_node(node) == 0, f"Shutdown of {node} has failed")
        shutil.rmtree(node)
    cluster.check_rows(get_owner)

def move_shards_and_upgrade(cluster, moved):
    """Release b445def9 moves all shards of payments-2, and the idempotency keys stay there. Returns the expected owner's function."""
    earlier_keys = {key for _, _, key in cluster.call_ids}
    cluster.write_directory(moved, ["payments-2", "operator"], replicas=1)
    cluster.get_value("payments-2", "reload")
    cluster.require_command(False, "finish or undo each shard move", "init", "payments")
    cluster.distribute_directory(moved, replicas=1)
    cluster.wait_until_healthy()
    cluster.init_services()
    for node in list(cluster.processes):
        restart_node(cluster, node)
        cluster.check_keys()
    new_owner = next(node for node, ranges in moved.items() if ranges.endswith("1023"))
    return lambda key, shard: get_owner(key, shard) if key in earlier_keys or shard < 512 else new_owner

def restart_node(cluster, node):
    cluster.stop_node(node)
    cluster.start_nodes([node])
    cluster.wait_until_healthy()

def upgrade_after_move(cluster):
    """The idempotency keys of a former owner are found after the upgrade."""
    cluster.start_services(SHARDS, OLD_EXECUTABLE, replicas=1)
    get_moved_owner = move_shards_and_upgrade(cluster, {**SHARDS, "payments-2": "", "payments-3": "512-1023"})
    cluster.require_command(False, "would delete idempotency keys", "drain", "payments-2")
    cluster.stop_node("payments-2")
    remaining_keys = {key for _, key, _ in cluster.list_rows()}
    moved_key = next(key for service, _, key in cluster.call_ids if service == "payments" and key not in remaining_keys)
    check_condition("error" in cluster.send_request("payments-1", "charge", moved_key, timeout=2), "a Submit has not waited for the former owner")
    cluster.start_nodes(["payments-2"])
    check_text("idempotency_conflict", cluster.send_request("payments-1", "charge-other-request", moved_key).get("error"))
    cluster.submit_calls("payments-1", "charge")
    cluster.check_rows(get_moved_owner)

def upgrade_and_stop_former_owner(cluster):
    """Submits that wait for a former owner do not block the requests that their node forwards for a shard that never moved."""
    cluster.start_services(SHARDS, OLD_EXECUTABLE, replicas=1)
    get_moved_owner = move_shards_and_upgrade(cluster, MERGED_SHARDS)
    cluster.stop_node("payments-2", signal.SIGKILL)
    cluster.get_value("payments-3", "start-submissions")
    time.sleep(3)
    response = cluster.send_request("payments-3", "submit-and-cancel", cluster.create_key("payments-3", range(512)), timeout=8)
    check_condition(response == {"value": "cancelled"}, f"Submit, Cancel and GetStatus of a shard that never moved: {response}")
    cluster.start_nodes(["payments-2"])
    cluster.check_rows(get_moved_owner)

def upgrade_and_remove_former_owner(cluster):
    """The query for keys, which each start sends, does not undo a former owner's drain. A Submit that waits for it ends with its removal."""
    cluster.start_services(SHARDS, OLD_EXECUTABLE, replicas=1)
    get_moved_owner = move_shards_and_upgrade(cluster, MERGED_SHARDS)
    abandoned_keys = {key for instance, key, _ in cluster.list_rows() if instance == "payments-2"}
    cluster.call_ids = {call: call_id for call, call_id in cluster.call_ids.items() if call[2] not in abandoned_keys}
    cluster.require_command(True, "payments-2 is removed", "drain", "payments-2", "--abandon-keys")
    cluster.stop_node("payments-1"), cluster.start_nodes(["payments-1"])
    time.sleep(3)
    cluster.stop_node("payments-2")
    key = cluster.create_key("payments-1", range(512, 1024))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        submission = executor.submit(cluster.get_value, "payments-1", "charge", key)
        time.sleep(1)
        cluster.distribute_directory({node: ranges for node, ranges in MERGED_SHARDS.items() if node != "payments-2"}, replicas=1)
        cluster.call_ids["payments", "charge", key] = submission.result()
    cluster.submit_calls("payments-3", "charge")
    cluster.submit_calls("booking-1", "charge")
    cluster.check_rows(get_moved_owner)

def upgrade_and_restore_former_owner(cluster):
    """A former owner is recovered from a backup that precedes the move. It must keep its idempotency keys, and not regain its shards."""
    path = "payments-2/payments-2.db"
    cluster.start_services(SHARDS, OLD_EXECUTABLE, replicas=1)
    cluster.require_command(True, "", "backup", "--database", path, "backup.db")
    get_moved_owner = move_shards_and_upgrade(cluster, MERGED_SHARDS)
    cluster.stop_node("payments-2", signal.SIGKILL)
    shutil.rmtree("payments-2"), os.mkdir("payments-2"), shutil.copy("backup.db", path)
    cluster.require_command(True, "", "recover", "--database", path)
    cluster.start_nodes(["payments-2"])
    cluster.wait_until_healthy()
    restart_node(cluster, "payments-1")  # Its start asks the former owner whether it still has keys.
    time.sleep(3)
    cluster.submit_calls("booking-1", "charge")
    cluster.check_rows(get_moved_owner)

def upgrade_and_submit_to_instance(cluster):
    """A node of b445def9 refuses a forwarded Submit with WithInstance, which it would send to another instance. It serves the later requests."""
    nodes = dict.fromkeys(["payments-1", "payments-2", "payments-3"], "")
    cluster.start_services(nodes, OLD_EXECUTABLE, instances=4, keyed=True)
    cluster.init_services()
    restart_node(cluster, "payments-1")
    keys = [f"payments.{index % 4}:{index}" for index in range(16)]
    errors = [response["error"] for key in keys if "error" in (response := cluster.send_request("payments-1", "charge-instance", key, timeout=10))]
    print("\n".join(sorted(set(errors))))
    check_condition(errors, "no Submit has reached a node of b445def9")
    for error in errors:
        check_text("upgrade", error)
    cluster.submit_calls("payments-1", "charge")
    restart_node(cluster, "payments-2"), restart_node(cluster, "payments-3")
    for key in keys:
        cluster.call_ids["payments", "charge-instance", key] = cluster.get_value("payments-1", "charge-instance", key)
    cluster.check_rows(lambda key, shard: key.split(":")[0] if ":" in key else f"payments.{shard // 256}")
