"""A dock is booked unless a booking covers the start time. All times are time.Time values, and the table has no date. The second booking
for the same midnight must be refused. In the control the statement returns no random value."""
from harness import IS_CONTROL, report_result
from harness.services.sql_pipe import Service, set_up_case

START, END = "@2027-03-01T00:00:00Z", "@2027-03-01T06:00:00Z"

set_up_case()
service = Service()
service.run_statement("""CREATE TABLE bookings (id TEXT PRIMARY KEY DEFAULT (lower(hex(randomblob(16)))),
    customer TEXT NOT NULL, starts_at DATETIME NOT NULL, ends_at DATETIME NOT NULL)""")
returned_column = "customer" if IS_CONTROL else "id"  # Trigger: the returned id is random.
for customer in ("ada", "bob"):
    service.run_statement(f"""INSERT INTO bookings (customer, starts_at, ends_at) SELECT ?, ?, ?
        WHERE NOT EXISTS (SELECT 1 FROM bookings WHERE ? BETWEEN starts_at AND ends_at) RETURNING {returned_column}""", customer, START, END, START)
report_result([["ada"]], service.run_statement("SELECT customer FROM bookings ORDER BY customer")["rows"])
