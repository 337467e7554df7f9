"""Each query finds at most 10 of 200,000 rows. It runs with a time.Time and with the stored text of that time. The control uses only the text."""
from harness import IS_CONTROL, report_result
from harness.services.sql_pipe import Service, set_up_case

set_up_case()
SLOT = "2030-03-01 10:00:00"
CASES = [
    (["INDEX first ON bookings (status)", "INDEX second ON bookings (slot)"], "status = 'open' AND slot = ?", SLOT),
    (["INDEX first ON bookings (deleted_at)", "UNIQUE INDEX second ON bookings (slot)"], "slot = ? AND deleted_at IS NULL ORDER BY id LIMIT 1", SLOT),
    (["UNIQUE INDEX first ON bookings (dock, slot)", "INDEX second ON bookings (dock)"], "dock = 0 AND slot = ? ORDER BY id LIMIT 1", SLOT),
    (["INDEX first ON bookings (coalesce(deleted_at, slot))"], "coalesce(deleted_at, slot) = ?", SLOT),
    (["INDEX first ON bookings (slot)"], "id = 1 AND ? IN (SELECT slot FROM bookings)", SLOT),
    (["INDEX first ON bookings (day, sequence)"], "(day, sequence) > (?, 99000) ORDER BY day, sequence LIMIT 10", "2030-01-02 00:00:00"),
]
service, slow_count = Service(), 0
service.run_statement("""
    CREATE TABLE bookings (id INTEGER PRIMARY KEY, status TEXT, dock INTEGER, day DATE, slot DATETIME, sequence INTEGER, deleted_at DATETIME);
    WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 200000)
    INSERT INTO bookings SELECT n, 'open', n % 4, datetime('2030-01-01', (n / 50000) || ' days'),
        datetime('2030-01-01', n || ' minutes'), n, NULL FROM numbers""")


def measure_query(query, argument):
    duration = min(service.run_statement(query, argument)["seconds"] for _ in range(5))
    print(f"  {duration * 1000:8.2f} ms", [row[3] for row in service.run_statement("EXPLAIN QUERY PLAN " + query, argument)["rows"]])
    return duration


for indexes, condition, text in CASES:
    service.run_statement("DROP INDEX IF EXISTS first; DROP INDEX IF EXISTS second; " + "; ".join("CREATE " + index for index in indexes))
    print(query := "SELECT * FROM bookings WHERE " + condition)
    text_duration = measure_query(query, text)
    slow_count += measure_query(query, text if IS_CONTROL else "@" + text.replace(" ", "T") + "Z") > 10 * text_duration + 0.002
report_result("0 slow queries", f"{slow_count} slow queries")
