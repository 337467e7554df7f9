"""Runs a case that is a Go test. A failure counts as the bug only if its output contains "BUG:"."""
import json, os, pathlib, subprocess

from harness.build import CHECKOUT, HARNESS_DIRECTORY, create_module, get_case_path
from harness.verdict import report_verdict, require_condition


def run_go_test(directory, test_name, *arguments):
    output = subprocess.run(["go", "test", "-C", directory, "-count=1", "-v", "-run", f"^{test_name}$", *arguments],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    print(output)
    has_passed = f"\n--- PASS: {test_name} " in output
    require_condition(has_passed or "BUG:" in output, f"{test_name} passes, or reports the bug")
    report_verdict(has_passed, f"{test_name} passes", "it passes" if has_passed else "it reports the bug")


def run_simulator_test():
    """Runs TestKnownIssue of the case's case_test.go as a test of the simulator's package."""
    overlay = {"Replace": {f"{CHECKOUT}/internal/testing/sim/known_issue_test.go": str(get_case_path("case_test.go"))}}
    pathlib.Path("overlay.json").write_text(json.dumps(overlay))
    run_go_test(CHECKOUT, "TestKnownIssue", "-overlay", os.path.abspath("overlay.json"), "-vet=off", "./internal/testing/sim")


def run_callkerneltest_scenario(test_name):
    """Runs a test of callkerneltest/scenarios_test.go in a separate module, as a user of that package does."""
    create_module(".", [HARNESS_DIRECTORY / "callkerneltest/scenarios_test.go"])
    run_go_test(".", test_name, "-mod=mod", "-timeout", "5m", ".")
