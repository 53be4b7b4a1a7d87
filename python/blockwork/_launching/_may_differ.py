"""The analyst's word that a pool's machines need not have the client's value of a variable."""

from .._errors import BadInput

named: set[str] = set()


def may_differ(*names: str) -> None:
    """Gives your word that no answer on a pool depends on whether its machines have your values of these variables.

    The machines import your modules afresh, and refuse a job if that gives a variable another value than it has in this
    process. That is needless for a connection, a work array or a cache that each machine fills in the same way. The
    word holds for all later jobs of this process, and the module itself may give it. A setting that you have changed
    is not sent, so never name one.

    Args:
        names: variables of your modules, such as "sea.handle"; whole modules or packages, such as "plots"; or cached
            functions of the script or notebook, such as "__main__.grid".

    Example:
        >>> may_differ("sea.handle", "sea.STARTED")
    """
    if not all(isinstance(name, str) and name for name in names):
        raise BadInput('may_differ takes names as text, and not their values, as in may_differ("sea.handle")')
    named.update(names)


def is_named(name: str) -> bool:
    """Whether the word covers this variable, or a module around it."""
    return any(name == one or name.startswith(f"{one}.") for one in named)
