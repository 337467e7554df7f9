"""The upper bound of "? BETWEEN" is a function with OVER or FILTER. The control passes the time as a string."""
from harness import IS_CONTROL, report_result
from harness.services.sql_pipe import Service, set_up_case

set_up_case()
service = Service()
service.run_statement("CREATE TABLE rates (id INTEGER PRIMARY KEY, valid_from DATETIME); INSERT INTO rates VALUES (1, ?), (2, ?)",
                      "@2030-01-01T00:00:00Z", "@2030-02-01T00:00:00Z")
results = [service.send_statement(query, "2030-01-15 10:00:00+00:00" if IS_CONTROL else "@2030-01-15T10:00:00Z") for query in [
    "SELECT iif(? BETWEEN valid_from AND lead(valid_from) OVER (ORDER BY valid_from), 1, 0) FROM rates",
    "SELECT a.id FROM rates a, rates b GROUP BY a.id HAVING ? BETWEEN a.valid_from AND min(b.valid_from) FILTER (WHERE b.id > a.id)",
]]
report_result([[[1], [0]], [[1]]], [result["error"] or result["rows"] for result in results])
