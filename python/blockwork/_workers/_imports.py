"""Acts on a module that Blockwork does not import itself, since it is optional or slow to import."""

import importlib.machinery
import sys
from collections.abc import Callable
from typing import Any

_waiting: dict[str, list[Callable[[Any], None]]] = {}  # by module, since only one finder gets to load each


def when_imported(name: str, act: Callable[[Any], None]) -> None:
    """Calls `act` with a module of a package: at once if that has been imported, and otherwise when it is."""
    class Finder:
        @staticmethod
        def find_spec(wanted: str, path: Any, target: Any = None) -> Any:
            spec: Any = importlib.machinery.PathFinder.find_spec(name, path) if wanted == name else None
            if spec is not None:
                execute = spec.loader.exec_module

                def execute_and_act(module: Any) -> None:
                    execute(module)
                    for one in _waiting[name]:
                        one(module)

                spec.loader.exec_module = execute_and_act
            return spec

    if name in sys.modules:
        act(sys.modules[name])
        return
    if name not in _waiting:
        sys.meta_path.insert(0, Finder)
    _waiting.setdefault(name, []).append(act)
