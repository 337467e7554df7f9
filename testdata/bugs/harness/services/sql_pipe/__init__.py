"""A single copy that runs the SQL statements of its standard input."""
import json, subprocess

from harness.build import build_cli, build_program
from harness.services import list_sources
from harness.verdict import require_condition


def set_up_case():
    build_program(list_sources("sql_pipe", "main.go"))
    build_cli()


class Service:
    """The process exits at the end of its input."""

    def __init__(self):
        self.process = subprocess.Popen(["bin/service", "shop.db"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)

    def send_statement(self, sql, *arguments):
        print(json.dumps({"SQL": sql, "Arguments": arguments}), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def run_statement(self, sql, *arguments):
        result = self.send_statement(sql, *arguments)
        require_condition(not result["error"], f"{sql} succeeds: {result['error']}")
        return result
