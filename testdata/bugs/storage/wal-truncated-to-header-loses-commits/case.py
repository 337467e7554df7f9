"""The -wal file of a running single copy is truncated to its header. Later commits must be refused, or survive a kill.
The control omits the truncation."""
from cluster import *

WAL_HEADER_BYTES = 32

def insert_row():
    return "value" in nodes["payments-1"].send_command("execute", instance="payments-1", statement="INSERT INTO effects VALUES ('deposit', 'row', '')")

def run_truncation():
    start_cluster({"payments": {"node_count": 1}}, flags=["-open"])
    stop_nodes(["payments-1"], signal.SIGTERM)  # It checkpoints the WAL.
    require_value(start_nodes(["payments-1"]) and wait_until_healthy(), "the instance restarts")
    if not IS_CONTROL:  # Trigger.
        os.truncate("payments-1/payments-1.db-wal", WAL_HEADER_BYTES)
    time.sleep(1.5)
    confirmed_count = sum(insert_row() for _ in range(20))
    stop_nodes(["payments-1"])
    row_count = count_effects("payments")["row:deposit"] if start_nodes(["payments-1"]) else 0
    print_progress("last log line:", pathlib.Path("payments-1.log").read_text().splitlines()[-1])
    print_progress("confirmed:", confirmed_count, "stored:", row_count)
    return {"lost_count": 0}, {"lost_count": max(0, confirmed_count - row_count)}

run_case(run_truncation)
