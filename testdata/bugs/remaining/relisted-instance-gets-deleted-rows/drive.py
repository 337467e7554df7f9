"""An instance is drained and removed as documented, and listed again on an empty disk. The control lists it under a new name."""
from listed_service import *

nodes = [f"payments-{index}" for index in range(4)]
start_services(nodes)
assert select_values("payments", "SELECT json_array(count(*)) FROM charges")["payments-3"] != [0]
remove_instance("payments-3")
added_node = "payments-4" if IS_CONTROL else "payments-3"
set_listed_nodes(nodes[:3] + [added_node])
start_nodes([added_node])
row_counts = wait_until(lambda: select_values("payments", "SELECT json_array(count(*)) FROM charges", 2).get(added_node), 25)
print_diagnostics()
report_result({"rows_on_empty_disk": 0}, {"rows_on_empty_disk": row_counts[0] if row_counts else 0})
