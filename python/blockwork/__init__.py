"""Block-parallel analysis that survives dead machines. Start reading at `Job`."""

# The engine may link to the system's OpenSSL. If that were loaded first, a Python with a newer one of its own, such as
# conda's, could no longer import `ssl`.
import ssl as _ssl  # noqa: F401

from ._plans._block import Answer, Block, Carried, Merged, PlanContext, Outbox, RoutedOutbox
from ._eddies._census import census
from ._eddies._labels import open_labels
from ._eddies._contours import contours
from ._eddies._tracks import tracks
from ._reading._datasets import Dataset, Variable, open
from ._reading._openings import open_dataset
from ._engine import Links
from ._errors import BadInput, JobFailed
from ._plans._grid import Grid, Windows
from ._plans._job import Job
from ._calls._apply import apply
from ._calls._compute import compute
from ._calls._label import label
from ._calls._link import link
from ._reading._model_grids import CurvilinearGrid, ModelGrid, faces_to_cells
from ._reading._tiles import Tiles
from ._launching._may_differ import may_differ
from ._launching._options import arguments
from ._launching._pool import Pool, connect
from ._writing._outputs import Table
from ._writing._by_rename import write_by_rename
from ._calls._overlap import map_overlap
from ._calls._measure import measure
from ._calls._particles import advect
from ._calls._persistence import persistence
from ._plans._result import Result
from ._calls._statistics import histogram, quantile, reduce, top

__all__ = [
    "Answer", "BadInput", "Block", "Carried", "Grid", "Job", "JobFailed", "Links", "Merged", "PlanContext",
    "Outbox", "RoutedOutbox", "Result", "Table", "Tiles", "Windows", "arguments", "census", "open_labels", "tracks",
    "CurvilinearGrid", "ModelGrid", "faces_to_cells",
    "Pool", "connect", "write_by_rename",
    "Dataset", "Variable", "open", "open_dataset",
    "advect", "histogram", "label", "link", "map_overlap", "measure", "persistence", "quantile", "reduce", "top",
    "apply", "compute", "contours", "may_differ",
]
