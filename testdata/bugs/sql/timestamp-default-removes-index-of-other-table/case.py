"""An unrelated table has a column created_at whose default is CURRENT_TIMESTAMP. The control omits that default."""
from harness import IS_CONTROL, report_result
from harness.services.sql_pipe import Service, set_up_case

set_up_case()
MAX_SLOWDOWN = 50
service = Service()
service.run_statement(f"""
    CREATE TABLE audit (created_at DATETIME {"" if IS_CONTROL else "DEFAULT CURRENT_TIMESTAMP"});
    CREATE TABLE bookings (id INTEGER PRIMARY KEY, carrier INTEGER, created_at DATETIME);
    CREATE TABLE imports (reference TEXT, created_at DATETIME);
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200000)
    INSERT INTO bookings SELECT i, i % 3, datetime('2030-01-15 10:00:00', i || ' seconds') FROM n;
    INSERT INTO imports SELECT format('%06d', id), '2030-01-17 10:00:00' FROM bookings;
    CREATE INDEX bookings_by_time ON bookings (carrier, created_at);
    CREATE INDEX bookings_by_carrier ON bookings (carrier);
    CREATE INDEX imports_by_time ON imports (created_at, reference)""")


def measure_seconds(sql, *arguments):
    return min(service.run_statement(sql, *arguments)["seconds"] for _ in range(5))


slow_queries = []
for sql, other_argument in [
    ("SELECT id FROM bookings WHERE created_at = ? AND carrier = ? ORDER BY id LIMIT 1", 0),
    ("SELECT id FROM bookings WHERE created_at IS ? AND carrier = ?", 0),
    ("SELECT reference FROM imports WHERE (created_at, reference) > (?, ?) ORDER BY created_at, reference LIMIT 10", "190000"),
]:
    time_seconds = measure_seconds(sql, "@2030-01-17T10:00:00Z", other_argument)
    text_seconds = measure_seconds(sql, "2030-01-17 10:00:00", other_argument)
    print(f"time.Time {time_seconds * 1000:.3f} ms, string {text_seconds * 1000:.3f} ms: {sql}")
    if time_seconds > MAX_SLOWDOWN * text_seconds:
        slow_queries.append(sql)
report_result([], slow_queries)
