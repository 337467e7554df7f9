"""The handlers that several cases share, each with the Python code that drives them."""
