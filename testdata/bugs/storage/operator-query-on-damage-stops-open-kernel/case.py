"""Three instances under Open have three replicas each. One bit of a stored call in the file of booking-1 is flipped, and one
`callkernel calls show` reads that page. The kernel must outlast this failure of its own file, with one repair from another replica.

CONTROL=1 uses OpenNode."""
import pathlib, time

from harness import IS_CONTROL, log_event, report_result, wait_or_raise
from harness.disks import flip_bit
from harness.processes import read_log
from harness.services.scripted import make_call, nodes, run_cli, send_to_instance, set_up_case, start_cluster

INSTANCE, MARKER, DELAY_MS = "booking-1", "the-request-that-is-damaged", 3600_000

set_up_case()
start_cluster({"booking": {"node_count": 3}}, flags=[] if IS_CONTROL else ["-open"])
call_id = make_call(INSTANCE, "booking.charge", {"token": "deposit", "padding": MARKER}, delay_ms=DELAY_MS)
# The later calls fill the page of the first, and the rows cause a checkpoint.
send_to_instance(INSTANCE, "call", method="booking.charge", requests=[{"token": f"later-{index}"} for index in range(500)], delay_ms=DELAY_MS)
send_to_instance(INSTANCE, "execute", statement="CREATE TABLE padding (content)")
for _ in range(20):
    send_to_instance(INSTANCE, "execute", statement="INSERT INTO padding VALUES (zeroblob(1000000))")
path = pathlib.Path(nodes[INSTANCE].get_database_path(INSTANCE))
wait_or_raise(lambda: MARKER.encode() in path.read_bytes(), 20, "a checkpoint writes the call to the file")
flip_bit(path, path.read_bytes().rindex(MARKER.encode()))
run_cli("calls", "show", call_id, is_printed=True)
wait_or_raise(lambda: "an operator's query has failed" in read_log(INSTANCE), 20, "the query finds the damage")
time.sleep(8)
log = read_log(INSTANCE)
log_event(*(line for line in log.splitlines() if "FATAL" in line))
report_result({"is_running": True, "repair_count": 1}, {"is_running": nodes[INSTANCE].is_running(), "repair_count": log.count("replica is damaged")})
