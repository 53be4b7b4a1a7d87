"""For the tests of open bugs in which sound input is refused."""

import contextlib


@contextlib.contextmanager
def must_not_raise(message):
    """A known issue is a failed assertion, so any error but this one still fails the test."""
    try:
        yield
    except Exception as error:
        assert message not in str(error)
        raise
