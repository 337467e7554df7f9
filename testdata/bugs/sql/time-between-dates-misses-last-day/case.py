"""A rate is valid between two values of date(). A query passes the scanned last day back in "? BETWEEN valid_from AND valid_until", and must find
the rate. The control spells the same condition with <= and >=."""
from harness import IS_CONTROL, report_result
from harness.services.sql_pipe import Service, set_up_case

set_up_case()
service = Service()
service.run_statement("CREATE TABLE rates (id INTEGER PRIMARY KEY, valid_from DATE NOT NULL, valid_until DATE NOT NULL)")
service.run_statement("INSERT INTO rates VALUES (1, CURRENT_DATE, date('now', '+7 days'))")
[[last_day]] = service.run_statement("SELECT valid_until FROM rates")["rows"]
condition = "?1 >= valid_from AND ?1 <= valid_until" if IS_CONTROL else "?1 BETWEEN valid_from AND valid_until"
report_result([[1]], service.run_statement(f"SELECT id FROM rates WHERE {condition}", "@" + last_day)["rows"])
