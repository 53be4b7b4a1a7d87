"""The extension module that is built from python/engine/. Only `Links` is public."""

from typing import Any

class Links:
    def __init__(self, decomposition: Any, targets: list[list[int]]) -> None: ...
    @staticmethod
    def adjacent(decomposition: Any, neighbors: Any, axes: list[int]) -> Links: ...

def __getattr__(name: str) -> Any: ...
