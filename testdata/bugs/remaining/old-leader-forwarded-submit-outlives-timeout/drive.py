"""In a rolling upgrade, an upgraded node submits a call with WithTimeout while its packets to the leader, a 0579392 node, are dropped.
In the control the leader is upgraded too."""
from cluster import *

CALL_TIMEOUT_MS, STALL_SECONDS = 300, 0.7

def run_stall():
    if not IS_CONTROL:
        shutil.copy(os.environ["OLD_EXECUTABLE"], "bin/testnode-next")  # The flag -release selects this file.
    booking, payments = create_nodes("booking", 3), Node("payments-1")
    write_directory([{"name": "booking", "instances": 1}], all_nodes)
    start_nodes(all_nodes, "-release", "")
    owner = wait_until_stable(booking)
    submitter = next(node for node in booking if node is not owner)
    submitter.stop_process(), submitter.start_process()
    owner = wait_until_stable(booking)
    require_condition(owner is not submitter, "the upgraded node is a follower")
    submitter.get_value("submit_and_wait", Key="warm-up")
    block_packets([(submitter, owner)])
    threading.Timer(STALL_SECONDS, restore_network).start()
    submit_time_ms = time.time() * 1000
    response = submitter.send_command("submit_and_wait", 20, Key="order-1", CallTimeoutMs=CALL_TIMEOUT_MS)
    delays_ms = [round(row["unix_milliseconds"] - submit_time_ms) for row in payments.get_value("view") if row["key"] == "order-1"]
    return (all(delay_ms < CALL_TIMEOUT_MS + 200 for delay_ms in delays_ms), f"the handler runs within {CALL_TIMEOUT_MS} ms (200 ms more are accepted), or deadline_exceeded",
            f"{response}; milliseconds from Submit to the handler={delays_ms}")

run_case(run_stall)
