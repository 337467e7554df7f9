"""A short handler uses a savepoint while the rows of UPDATE ... RETURNING are open. Its call must end. The control runs a SELECT."""
from harness import IS_CONTROL, report_verdict
from harness.services.single_node import Server, set_up_case

set_up_case()
QUERY = "SELECT id FROM parcels" if IS_CONTROL else "UPDATE parcels SET is_sent = 1 RETURNING id"

with Server() as server:
    call = server.get_call("/calls/shop.dispatch?wait=15s", "dispatch-1", QUERY)
report_verdict(call["state"] in ("done", "failed"), "state done or failed within 15 s", call)
