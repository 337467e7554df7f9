"""A table has only time.Time values, and no date. The same queries must return the same rows before and after an unrelated table is created."""
from harness import IS_CONTROL, report_result
from harness.services.sql_pipe import Service, set_up_case

START, END = "@2027-03-01T00:00:00Z", "@2027-03-01T06:00:00Z"

def run_queries():
    return {"covering": service.run_statement("SELECT id FROM bookings WHERE ? BETWEEN starts_at AND ends_at", START)["rows"],
            "next_page": service.run_statement("SELECT id FROM bookings WHERE (starts_at, id) > (?, ?)", START, 1)["rows"]}

set_up_case()
service = Service()
service.run_statement("CREATE TABLE bookings (id INTEGER PRIMARY KEY, starts_at DATETIME NOT NULL, ends_at DATETIME NOT NULL)")
service.run_statement("INSERT INTO bookings VALUES (1, ?1, ?2), (2, ?1, ?2)", START, END)
run_queries()
if not IS_CONTROL:  # Trigger: SQLite compiles each cached statement again.
    service.run_statement("CREATE TABLE notes (text TEXT)")
report_result({"covering": [[1], [2]], "next_page": [[2]]}, run_queries())
