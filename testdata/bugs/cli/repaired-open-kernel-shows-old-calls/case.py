"""Three instances under Open have three replicas each, and an operator has listed their calls. One bit of the file of booking-1 is flipped.
A View finds it, and the kernel is repaired from another replica. booking-1 then makes a delayed charge, which the operator cancels by its label.

CONTROL=1 uses OpenNode."""
import pathlib, time

from harness import IS_CONTROL, report_result, require_condition, wait_or_raise
from harness.disks import flip_bit
from harness.processes import read_log
from harness.services.scripted import (
    count_effects, make_call, nodes, run_cli, send_to_instance, set_up_case, start_cluster, wait_for_final_state, wait_until_healthy)

INSTANCE, MARKER, DELAY_MS = "booking-1", b"the-row-that-is-damaged", 15000


def damage_row():
    """Flips a bit of a row in the file of booking-1. The later rows cause a checkpoint, and evict that row from the page caches."""
    send_to_instance(INSTANCE, "execute", statement=f"CREATE TABLE documents (content); INSERT INTO documents VALUES ('{MARKER.decode()}')")
    path = pathlib.Path(nodes[INSTANCE].get_database_path(INSTANCE))
    send_to_instance(INSTANCE, "execute", statement="CREATE TABLE padding (content)")
    for _ in range(20):
        send_to_instance(INSTANCE, "execute", statement="INSERT INTO padding VALUES (zeroblob(1000000))")
    wait_or_raise(lambda: path.read_bytes().count(MARKER) == 1, 20, "a checkpoint writes the row to the file")
    flip_bit(path, path.read_bytes().index(MARKER))


set_up_case()
start_cluster({"booking": {"node_count": 3}}, flags=[] if IS_CONTROL else ["-open"])
require_condition(run_cli("calls", "list").returncode == 0, "the first search succeeds")
damage_row()
send_to_instance(INSTANCE, "select", statement="SELECT content FROM documents")
wait_or_raise(lambda: "snapshot is installed" in read_log(INSTANCE).partition("replica is damaged")[2], 20, "the replica is repaired")
time.sleep(2)
require_condition(wait_until_healthy(), "the status is healthy after the repair")
call_id = make_call(INSTANCE, "booking.charge", {"token": "deposit"}, labels={"booking": "B-17"}, delay_ms=DELAY_MS)
is_listed = call_id in run_cli("calls", "list", is_printed=True).stdout
run_cli("calls", "show", call_id, is_printed=True)
run_cli("cancel", "--label", "booking=B-17", "--yes", is_printed=True)
state = wait_for_final_state(INSTANCE, call_id, 40)["state"]
report_result({"is_listed": True, "state": "cancelled", "charge_count": 0},
              {"is_listed": is_listed, "state": state, "charge_count": count_effects("booking")["charge:deposit"]})
