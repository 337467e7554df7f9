"""The second of two statements mixes a numbered and an unnumbered parameter. The control numbers both."""
from harness import IS_CONTROL, report_result
from harness.services.single_node import Server, set_up_case

set_up_case()
STATEMENTS = "INSERT INTO orders VALUES (?, ?); INSERT INTO notes VALUES " + ("(?1, ?3)" if IS_CONTROL else "(?1, ?)")

with Server() as server:
    report_result("7 fragile", server.get_response("/calls/shop.order?wait=20s", "request-1", STATEMENTS))
