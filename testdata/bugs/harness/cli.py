"""Runs the callkernel command, which build.build_cli has built."""
import os, subprocess, time

from harness.build import get_executable_path
from harness.polling import wait_until
from harness.processes import run_command
from harness.verdict import log_event

MAX_PRINTED_LINE_COUNT, MAX_PRINTED_LINE_LENGTH = 40, 400


def start_callkernel(arguments, revision=None, host=None, merges_output=False, **options):
    """Runs the command of revision on host. With merges_output, stdout has the standard error too. options are those of Popen."""
    command = [get_executable_path("callkernel", revision), *arguments]
    return subprocess.Popen(host.wrap_command(command) if host else command, text=True, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT if merges_output else subprocess.PIPE, **options)


def wait_for_callkernel(process, is_printed=False, input_text=None):
    output, error_output = process.communicate(input_text)
    if is_printed:
        log_event("$", *process.args, f"# exit status {process.returncode}")
        for line in [line for text in (output, error_output or "") for line in text.splitlines()[:MAX_PRINTED_LINE_COUNT]]:
            print("   ", line[:MAX_PRINTED_LINE_LENGTH])
    return subprocess.CompletedProcess(process.args, process.returncode, output, error_output)


def run_callkernel(*arguments, is_printed=False, **options):
    return wait_for_callkernel(start_callkernel(arguments, **options), is_printed)


def create_certificates(*arguments):
    run_command(get_executable_path("callkernel"), "certs", *arguments, stderr=subprocess.STDOUT)


def create_certificate_authority():
    create_certificates("init", "--development")
    create_certificates("operator", "test")


def run_cli_with_tls(*arguments, certificate="operators/test", directory="directory.json", **options):
    environment = {**os.environ, "CALLKERNEL_DIRECTORY": directory, "CALLKERNEL_CA": "certs/ca.crt", "CALLKERNEL_CERT": f"certs/{certificate}.crt"}
    return run_callkernel(*arguments, merges_output=True, env=environment, **options)


def wait_for_stable_status(run_cli, timeout, sample_interval, retry_interval):
    """Returns whether `callkernel status` exits with 0 three times in a row, sample_interval seconds apart, within timeout."""
    return wait_until(lambda: all(run_cli("status").returncode == 0 and not time.sleep(sample_interval) for _ in range(3)), timeout, retry_interval)
