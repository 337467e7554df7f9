"""Each package has a test program in Go, and the Python code that runs it. Its set_up_case builds the executables, and is a case's first call."""
import pathlib


def list_sources(service, *names):
    return [pathlib.Path(__file__).resolve().parent / service / name for name in names]
