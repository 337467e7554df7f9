"""A join has a time equality on one table, and a time range on a column of the same name in another. In the control, the names differ."""
from harness import IS_CONTROL, report_result
from harness.services.sql_pipe import Service, set_up_case

set_up_case()
MIDNIGHT, column = "@2030-01-01T00:00:00Z", "sailing_day" if IS_CONTROL else "day"
service = Service()
service.run_statement(f"CREATE TABLE sailings (id INTEGER PRIMARY KEY, {column} DATE); INSERT INTO sailings VALUES (1, ?)", MIDNIGHT)
service.run_statement("CREATE TABLE charges (sailing INTEGER, day DATE); INSERT INTO charges VALUES (1, date('2030-01-01 09:30'))")
result = service.run_statement(
    f"SELECT count(*) FROM sailings JOIN charges ON charges.sailing = sailings.id WHERE sailings.{column} = ? AND charges.day >= ?", MIDNIGHT, MIDNIGHT)
report_result([[1]], result["rows"])
