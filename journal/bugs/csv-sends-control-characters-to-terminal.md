# `sql --csv` sent stored escape sequences to the terminal

- **Found by:** a model tester.
- **Symptom:** A client's text could control the terminal of an operator.
- **Cause:** CSV must keep each text, and the command did not distinguish a terminal from a file.
- **Fix:** It escapes control characters if standard output is a terminal.
- **Tests:** `TestCSVEscapesControlCharactersOnlyOnTerminal`, and `testdata/bugs/cli/csv-sends-control-characters-to-terminal`.
