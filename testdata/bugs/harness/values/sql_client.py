"""Client of sql_service.go."""
import json, subprocess


class Service:
    """The process exits at the end of its input."""

    def __init__(self, executable="./sql_service", database_path="shop.db"):
        self.process = subprocess.Popen([executable, database_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)

    def send_statement(self, sql, *arguments):
        print(json.dumps({"SQL": sql, "Arguments": arguments}), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def run_statement(self, sql, *arguments):
        result = self.send_statement(sql, *arguments)
        if result["error"]:
            raise RuntimeError(result["error"])
        return result
