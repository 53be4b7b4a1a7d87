"""Shows a running job in a notebook: a progress bar, with the job's messages under it."""

import html
import sys
from typing import Any


def is_in_notebook() -> bool:
    ipython = sys.modules.get("IPython")
    return hasattr(ipython and ipython.get_ipython(), "kernel")


class ProgressBar:
    """It is plain HTML, so it needs no widgets, and stays as it was last drawn in a saved notebook."""

    def __init__(self) -> None:
        self._display: Any = None
        self._fraction, self._text = 0.0, "starting"

    def show(self, fraction: float, text: str) -> None:
        if self._display is not None and (round(fraction, 2), text) == (round(self._fraction, 2), self._text):
            return
        from IPython.display import display

        self._fraction, self._text = fraction, text
        if self._display is None:
            self._display = display(self, display_id=True)
        else:
            self._display.update(self)

    def __enter__(self) -> "ProgressBar":
        return self

    def __exit__(self, kind: type[BaseException] | None, *details: Any) -> None:
        if kind is not None and self._display is not None:
            self.show(self._fraction, "interrupted" if issubclass(kind, KeyboardInterrupt) else "failed")

    def __repr__(self) -> str:
        return f"{self._fraction:.0%} {self._text}"

    def _repr_html_(self) -> str:
        return f'<progress value="{self._fraction:.3f}" style="width: 16em"></progress> {html.escape(repr(self))}'


def table(title: str, rows: list[tuple[str, Any]]) -> str:
    cells = "".join(f'<tr><th>{html.escape(name)}</th><td style="text-align: left">{html.escape(str(value))}</td></tr>'
                    for name, value in rows)
    return f'<table><caption style="text-align: left"><b>{html.escape(title)}</b></caption>{cells}</table>'


def listing(title: str, rows: list[tuple[str, Any]]) -> str:
    return "\n".join([title, *(f"  {name}: {value}" for name, value in rows)])
