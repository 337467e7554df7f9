"""The -wal file of a running single copy is truncated. Later commits must be refused, or survive a kill."""
from cluster import *

def insert_row():
    return "value" in nodes["payments-1"].send_command("execute", instance="payments-1", statement="INSERT INTO effects VALUES ('deposit', 'row', '')")

def run_truncation():
    start_cluster({"payments": {"node_count": 1}}, flags=["-open"])
    stop_nodes(["payments-1"], signal.SIGTERM)  # It checkpoints the WAL.
    require_value(start_nodes(["payments-1"]) and wait_until_healthy(), "the instance restarts")
    if not IS_CONTROL:  # Trigger.
        os.truncate("payments-1/payments-1.db-wal", 0)
    time.sleep(1.5)
    confirmed_count = sum(insert_row() for _ in range(20))
    stop_nodes(["payments-1"])
    row_count = count_effects("payments")["row:deposit"] if start_nodes(["payments-1"]) else 0
    execute_cli("status", is_printed=True)
    print_progress("confirmed:", confirmed_count, "stored:", row_count)
    return {"lost_count": 0}, {"lost_count": max(0, confirmed_count - row_count)}

run_case(run_truncation)
