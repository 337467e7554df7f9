"""A result column without an alias compares with a time. The control passes the time as a string."""
from harness import IS_CONTROL, report_result
from harness.services.sql_pipe import Service, set_up_case

set_up_case()
service = Service()
service.run_statement("CREATE TABLE bookings (slot DATETIME)")
result = service.run_statement("SELECT sum(slot > ?) FROM bookings", "2030-01-15 10:00:00+00:00" if IS_CONTROL else "@2030-01-15T10:00:00Z")
report_result(["sum(slot > ?)"], result["columns"])
