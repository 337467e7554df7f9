"""In a rolling upgrade, a 0579392 leader commits the cancel of an upgraded node, and crashes before its response arrives.
In the control every node is upgraded."""
from cluster import *

def run_cancel():
    if not IS_CONTROL:
        shutil.copy(os.environ["OLD_EXECUTABLE"], "bin/testnode-next")  # The flag -release selects this file.
    booking, _ = create_nodes("booking", 3), Node("payments-1")
    write_directory([{"name": "booking", "instances": 1}], all_nodes)
    start_nodes(all_nodes, "-release", "")
    leader = wait_until_stable(booking)
    follower = next(node for node in booking if node is not leader)
    follower.stop_process(), follower.start_process()
    leader = wait_until_stable(booking)
    require_condition(leader is not follower, "the upgraded node is a follower")
    call_id = follower.get_value("submit", Method="hold", Key="order-1")
    require_condition(wait_until(lambda: follower.get_value("get_status", CallID=call_id)["state"] == "running", 10), "the handler runs")

    def kill_leader_after_cancel():
        wait_until(lambda: leader.send_command("get_status", CallID=call_id).get("value", {}).get("state") == "cancelled", 10)
        leader.stop_process()

    block_packets([(leader, follower)])
    (thread := threading.Thread(target=kill_leader_after_cancel)).start()
    outcome = follower.get_value("cancel_and_wait", 30, CallID=call_id)
    thread.join()
    return outcome["stopped"], "stopped=True: the only Cancel stopped a running handler", outcome

run_case(run_cancel)
