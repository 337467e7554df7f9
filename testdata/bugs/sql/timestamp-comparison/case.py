"""A query compares a CURRENT_TIMESTAMP value with a time.Time argument."""
from harness import IS_CONTROL, report_result
from harness.services.single_node import Server, set_up_case

set_up_case()

with Server() as server:
    report_result("row_count=1", server.get_response("/calls/shop.list?wait=20s", "request-1", not IS_CONTROL))
