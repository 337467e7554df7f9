"""Performs step 1 of "Move shards" while the child of a booking waits in another service for a signal that a call of the booking's key sends."""
from cluster import IS_CONTROL, wait_until
from listed_cluster import run_case

OLD_SHARDS = {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023", "payments-1": ""}
NEW_SHARDS = {**OLD_SHARDS, "booking-1": "0", "booking-2": "1-1022"}


def execute_case(cluster):
    call_id = cluster.submit_booking("b1")
    read_output = lambda *arguments: cluster.run_command(*arguments, is_quiet=True).stdout
    charge_id = wait_until("the charge runs", lambda: read_output("calls", "list", "--method", "payments.charge", "--state", "running", "--ids").split())[0]
    if not IS_CONTROL:
        cluster.distribute_directory(NEW_SHARDS, ["booking-1"])
        wait_until("booking-1 waits for the run", lambda: "open runs" in read_output("status", "--json"))
    cluster.send_to_booking("approve", booking="b1", id=charge_id)
    status = cluster.wait_for_result(call_id, 35)
    cluster.run_command("calls", "list")
    return "done", status["state"]


run_case(execute_case, OLD_SHARDS)
