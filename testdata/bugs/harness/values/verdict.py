import os, sys

BUG_EXIT_STATUS = 10  # Python uses 1 for an uncaught exception.
IS_CONTROL = os.environ.get("CONTROL") == "1"


def report_result(expected, actual):
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(0 if expected == actual else BUG_EXIT_STATUS)
