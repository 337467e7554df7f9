"""Upgrades nodes from 0579392 one at a time under load, with a rollback half-way."""
from load import *

def restart_node(name, version, deletes_disk=False):
    exit_codes = stop_nodes([name], random.choice([signal.SIGTERM, signal.SIGKILL])) if nodes[name].is_running() else None
    if deletes_disk:
        shutil.rmtree(name)
    has_started = start_nodes([name], version)
    is_healthy = has_started and wait_until_healthy(40)
    print_progress(name, version, "exit codes:", exit_codes, "started:", has_started, "healthy:", is_healthy)
    if not has_started:
        print("   ", pathlib.Path(name + ".log").read_text().splitlines()[-1][:300])
    elif not is_healthy:
        execute_cli("status", is_printed=True)
    time.sleep(2.5 * has_started)
    return has_started

def run_upgrade():
    settings = {"node_count": 3} if os.environ.get("LISTED") else {"node_count": int(os.environ.get("NODES", 3)), "instances": 3}
    flags = (["-open"] if os.environ.get("OPEN") else []) + ["-retention", os.environ.get("RETENTION", "0s")]
    start_outage("card", "the card is declined")
    start_cluster({"booking": settings, "payments": settings}, "0579392", flags)
    load = Load("booking", uses_submit="-open" not in flags)
    time.sleep(6)
    first_half = ["booking-1", "payments-1", "booking-2", "payments-2"]
    for name in first_half:
        restart_node(name, "current")
    for name in first_half:
        restart_node(name, "0579392") or restart_node(name, "0579392", deletes_disk=True)
    for name in random.sample(list(nodes), len(nodes)):
        restart_node(name, "current")
    time.sleep(8)
    return {}, load.check_calls()

run_case(run_upgrade)
