"""payments-2 is drained, removed, and listed again with a new database, which confirms charges. The caller is then restored from a
backup that precedes the drain. Its recovery fences the intact payments-2.

CONTROL=1 takes the backup after the drain."""
from cluster import *

def count_done_charges(prefix, timeout):
    call_ids = [make_call("booking-1", "payments.charge", {"token": f"{prefix}{index}"}) for index in range(30)]
    count_done = lambda: sum(get_status("booking-1", call_id)["state"] == "done" for call_id in call_ids)
    wait_until(lambda: count_done() == len(call_ids), timeout)
    return count_done()

def back_up_caller():
    execute_cli("backup", "--database", "booking-1/booking-1.db", "backup.db").check_returncode()

def remove_last_instance(directory):
    directory["instances"].pop()
    directory["instances"][-1]["shards"] = "0-1023"

def run_restore():
    start_cluster({"booking": {"node_count": 1}, "payments": {"node_count": 2, "replicas": 1}})
    original_directory = json.loads(pathlib.Path("directory.json").read_text())
    if not IS_CONTROL:  # Trigger.
        back_up_caller()
    execute_cli("drain", "payments-2", is_printed=True).check_returncode()
    if IS_CONTROL:
        back_up_caller()
    edit_directory(remove_last_instance)
    stop_nodes(["payments-2"], signal.SIGTERM)
    shutil.rmtree("payments-2")
    require_value(wait_until_healthy(), "status exits with 0 without payments-2")
    edit_directory(lambda directory: directory.update(original_directory))
    require_value(start_nodes(["payments-2"]) and wait_until_healthy() and count_done_charges("first", 20) == 30, "the successor runs")
    destroy_nodes(["booking-1"])
    restore_backup("backup.db", "booking-1", "booking-1")
    execute_cli("recover", "--database", "booking-1/booking-1.db", "--timeout", "2s", node_name="booking-1", is_printed=True)
    require_value(start_nodes(["booking-1"]), "the recovered caller starts")
    done_count = count_done_charges("second", 10)
    is_fenced = "fenced" in execute_cli("status", is_printed=True).stdout
    return {"is_fenced": False, "done_count": 30}, {"is_fenced": is_fenced, "done_count": done_count}

run_case(run_restore)
