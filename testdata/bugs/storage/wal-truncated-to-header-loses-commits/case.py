"""The -wal file of a running single copy is truncated to its header. Later commits must be refused, or survive a kill.
The control omits the truncation."""
import os, signal, time

from harness import IS_CONTROL, log_event, require_condition
from harness.processes import read_log
from harness.services import list_sources
from harness.services.scripted import count_effects, nodes, run_case, set_up_case, start_cluster, start_nodes, stop_nodes, wait_until_healthy

set_up_case(extensions=list_sources("scripted", "charging_handlers.go"))
WAL_HEADER_BYTES = 32

def insert_row():
    return "value" in nodes["payments-1"].send_command("execute", instance="payments-1", statement="INSERT INTO effects VALUES ('deposit', 'row', '')")

def run_truncation():
    start_cluster({"payments": {"node_count": 1}}, flags=["-open"])
    stop_nodes(["payments-1"], signal.SIGTERM)  # It checkpoints the WAL.
    require_condition(start_nodes(["payments-1"]) and wait_until_healthy(), "the instance restarts")
    if not IS_CONTROL:  # Trigger.
        os.truncate("payments-1/payments-1.db-wal", WAL_HEADER_BYTES)
    time.sleep(1.5)
    confirmed_count = sum(insert_row() for _ in range(20))
    stop_nodes(["payments-1"])
    row_count = count_effects("payments")["row:deposit"] if start_nodes(["payments-1"]) else 0
    log_event("last log line:", read_log("payments-1").splitlines()[-1])
    log_event("confirmed:", confirmed_count, "stored:", row_count)
    return {"lost_count": 0}, {"lost_count": max(0, confirmed_count - row_count)}

run_case(run_truncation)
