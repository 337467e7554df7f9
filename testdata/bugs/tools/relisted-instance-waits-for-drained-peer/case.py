"""Without any fault: payments-4 and then payments-5 are drained and removed. payments-4 is listed again, and serves none of its shards,
because it waits for their release by payments-5.

CONTROL=1 removes the two in the opposite order, so payments-4 knows of the drain of payments-5."""
from cluster import *

CALL_COUNT = 30

def list_payments(entries, names):
    """Lists the payments instances names, which divide the shards equally."""
    def replace_entries(directory):
        directory["instances"] = [entries["booking-1"]] + [
            {**entries[name], "shards": f"{index * 1024 // len(names)}-{(index + 1) * 1024 // len(names) - 1}"} for index, name in enumerate(names)]
    edit_directory(replace_entries)

def run_relisting():
    start_cluster({"booking": {"node_count": 1}, "payments": {"node_count": 5}})
    entries = {entry["name"]: entry for entry in json.loads(pathlib.Path("directory.json").read_text())["instances"]}
    names = list_nodes("payments")
    for name in ["payments-5", "payments-4"] if IS_CONTROL else ["payments-4", "payments-5"]:
        execute_cli("drain", name, is_printed=True).check_returncode()
        names.remove(name)
        list_payments(entries, names)
        stop_nodes([name], signal.SIGTERM)
        require_value(wait_until_healthy(), f"status exits with 0 without {name}")
    list_payments(entries, names + ["payments-4"])
    require_value(start_nodes(["payments-4"]), "payments-4 starts")
    call_ids = [make_call("booking-1", "payments.charge", {"token": f"charge-{index}"}) for index in range(CALL_COUNT)]
    count_done = lambda: sum(get_status("booking-1", call_id)["state"] == "done" for call_id in call_ids)
    wait_until(lambda: count_done() == CALL_COUNT, 20)
    execute_cli("status", is_printed=True)
    return {"done_count": CALL_COUNT}, {"done_count": count_done()}

run_case(run_relisting)
