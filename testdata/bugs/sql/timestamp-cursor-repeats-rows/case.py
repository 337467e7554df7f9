"""One second has rows from a time.Time argument and rows from the column's default text. The control uses only arguments."""
from harness import IS_CONTROL, report_result
from harness.services.sql_pipe import Service, set_up_case

set_up_case()
TIME = "@2030-01-15T10:00:00Z"
service = Service()
service.run_statement("CREATE TABLE events (id INTEGER PRIMARY KEY, created_at DATETIME DEFAULT CURRENT_TIMESTAMP)")
service.run_statement("INSERT INTO events VALUES (1, ?1), (2, ?1), (3, ?1)", TIME)
value = "?1" if IS_CONTROL else "datetime(?1)"  # datetime returns the text of CURRENT_TIMESTAMP.
service.run_statement(f"INSERT INTO events VALUES (4, {value}), (5, {value})", TIME)


def read_pages(condition):
    ids, rows = [], service.run_statement("SELECT created_at, id FROM events ORDER BY created_at, id LIMIT 3")["rows"]
    while rows and len(ids) < 50:
        ids += [row[1] for row in rows]
        rows = service.run_statement(f"SELECT created_at, id FROM events WHERE {condition} ORDER BY created_at, id LIMIT 3", "@" + rows[-1][0], rows[-1][1])["rows"]
    return sorted(ids)


report_result([[1, 2, 3, 4, 5]] * 2, [read_pages("(created_at, id) > (?, ?)"), read_pages("created_at > ?1 OR created_at = ?1 AND id > ?2")])
