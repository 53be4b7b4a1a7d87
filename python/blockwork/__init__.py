"""Block-parallel analysis that survives dead machines. Start reading at `Job`."""

# The engine may link to the system's OpenSSL. If that were loaded first, a Python with a newer one of its own, such as
# conda's, could no longer import `ssl`.
import ssl as _ssl  # noqa: F401

from ._block import Answer, Block, Merged, PlanContext, Outbox, RoutedOutbox
from ._census import census
from ._datasets import Dataset, Variable, open
from ._engine import Links
from ._errors import BadInput, JobFailed
from ._grid import Grid, Windows
from ._job import Job
from ._label import label
from ._model_grids import CurvilinearGrid, ModelGrid, faces_to_cells
from ._options import arguments
from ._outputs import Table
from ._overlap import map_overlap
from ._particles import advect
from ._persistence import persistence
from ._result import Result
from ._statistics import histogram, quantile, reduce, top

__all__ = [
    "Answer", "BadInput", "Block", "Grid", "Job", "JobFailed", "Links", "Merged", "PlanContext", "Outbox",
    "RoutedOutbox", "Result", "Table", "Windows", "arguments", "census",
    "CurvilinearGrid", "ModelGrid", "faces_to_cells",
    "Dataset", "Variable", "open",
    "advect", "histogram", "label", "map_overlap", "persistence", "quantile", "reduce", "top",
]
