"""A read-only nested transaction runs a DELETE, which must change nothing. The control runs a SELECT."""
from harness import IS_CONTROL, report_result
from harness.services.single_node import Server, set_up_case

set_up_case()
STATEMENT = "SELECT id FROM invoices" if IS_CONTROL else "DELETE FROM invoices"

with Server() as server:
    report_result("row_count=2", server.get_response("/calls/shop.report?wait=20s", "request-1", STATEMENT))
