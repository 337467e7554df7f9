"""A result column without an alias compares with a time. The control passes the time as a string."""
from sql_client import Service
from verdict import IS_CONTROL, report_result

service = Service()
service.run_statement("CREATE TABLE bookings (slot DATETIME)")
result = service.run_statement("SELECT sum(slot > ?) FROM bookings", "2030-01-15 10:00:00+00:00" if IS_CONTROL else "@2030-01-15T10:00:00Z")
report_result(["sum(slot > ?)"], result["columns"])
