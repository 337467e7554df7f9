"""Without any fault: payments-3 and then payments-2 are drained and removed. payments-2 is listed again with a new database, and
confirms charges. payments-3 is then listed again with its own database, and fences payments-2.

CONTROL=1 removes the two in the opposite order, so payments-3 knows of the drain of payments-2."""
from cluster import *

def list_payments(entries, names):
    """Lists the payments instances names, which divide the shards equally."""
    def replace_entries(directory):
        directory["instances"] = [entries["booking-1"]] + [
            {**entries[name], "shards": f"{index * 1024 // len(names)}-{(index + 1) * 1024 // len(names) - 1}"} for index, name in enumerate(names)]
    edit_directory(replace_entries)

def count_done_charges(prefix, timeout):
    call_ids = [make_call("booking-1", "payments.charge", {"token": f"{prefix}{index}"}) for index in range(30)]
    count_done = lambda: sum(get_status("booking-1", call_id)["state"] == "done" for call_id in call_ids)
    wait_until(lambda: count_done() == len(call_ids), timeout)
    return count_done()

def run_relisting():
    start_cluster({"booking": {"node_count": 1}, "payments": {"node_count": 3, "replicas": 1}})
    entries = {entry["name"]: entry for entry in json.loads(pathlib.Path("directory.json").read_text())["instances"]}
    names = list_nodes("payments")
    for name in ["payments-2", "payments-3"] if IS_CONTROL else ["payments-3", "payments-2"]:
        execute_cli("drain", name, is_printed=True).check_returncode()
        names.remove(name)
        list_payments(entries, names)
        stop_nodes([name], signal.SIGTERM)
        require_value(wait_until_healthy(), f"status exits with 0 without {name}")
    shutil.rmtree("payments-2")
    list_payments(entries, ["payments-1", "payments-2"])
    require_value(start_nodes(["payments-2"]) and wait_until_healthy() and count_done_charges("first", 20) == 30, "the successor runs")
    require_value(send_to_instance("payments-2", "select", statement="SELECT token FROM effects"), "the successor has confirmed charges")
    list_payments(entries, list_nodes("payments"))
    start_nodes(["payments-3"])
    wait_until(lambda: "fenced" in execute_cli("status").stdout or wait_until_healthy(0), 15)
    done_count = count_done_charges("second", 10)
    is_fenced = "fenced" in execute_cli("status", is_printed=True).stdout
    return {"is_fenced": False, "done_count": 30}, {"is_fenced": is_fenced, "done_count": done_count}

run_case(run_relisting)
