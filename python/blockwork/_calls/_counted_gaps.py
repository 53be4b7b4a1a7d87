"""Whether the function of `apply` may count a field's gaps in its mean, as `(sst > 8).mean("time")` does.

The check of a block's weights cannot tell if all its parts have one mean, as they do in winter. So such a block gives
the merge a second mean, in whose weights the gaps count. Unless some block refutes those, both means must agree.
"""

import contextlib
import functools
import warnings
from collections.abc import Collection, Hashable, Sequence

import numpy as np

from .._writing._dataset_output import Box
from ._combining import Combination, differences, merged_means
from ._operands import LONE, Cutout, Key
from ._returned_block import MeanWithGaps, Returned, Variables
from ._trial import BlockFunction


class CountedGaps:
    """Of one block, whose result is `mean`.

    Attributes:
        keys: for each variable of that which may count gaps, the fields that have those.
    """

    def __init__(self, function: BlockFunction, combination: Combination, mean: Returned, cutout: Cutout,
                 box: Box) -> None:
        import pandas

        self._function, self._combination = function, combination
        self._mean, self._cutout, self._box = mean, cutout, box
        self._of_gaps: dict[tuple[Key, ...], Variables] = {}
        self._refuted: set[Hashable] = set()
        lowered = [name for name, weights in mean.weights.items()
                   if (weights != self._weights(name, combination.keys_of(name, box), mean, cutout, box)).any()]
        with_gaps = [key for key, cells in cutout.arrays.items() if lowered and np.any(pandas.isna(cells))]
        self.keys = {name: keys for name in lowered if (keys := self._dispensable(name, with_gaps))}

    def _dispensable(self, name: Hashable, with_gaps: list[Key]) -> list[Key]:
        """Those of the fields that lower a variable's weights, and without whose values it has a mean all the same."""
        keys = [key for key in self._combination.keys_of(name, self._box) if key in with_gaps]
        if any(key[1] == name != LONE for key in keys):  # one call serves all variables of a Dataset
            return keys if self._has_mean_without(name, with_gaps) else []
        keys = [key for key in keys if self._has_mean_without(name, [key])]
        return keys if keys and self._has_mean_without(name, keys) else []

    def _has_mean_without(self, name: Hashable, keys: Sequence[Key]) -> bool:
        import xarray

        operands, own = self._function.operands, self._mean.variables[name]
        with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):  # it fails without values
            if tuple(keys) not in self._of_gaps:
                arrays = dict(self._cutout.arrays)
                arrays |= {key: xarray.Variable(operands.sources[key].dims, arrays[key]).where(False).values
                           for key in keys}
                self._of_gaps[tuple(keys)] = self._function(Cutout(self._cutout.box, arrays), self._box).variables
            found = self._of_gaps[tuple(keys)][name].transpose(*own.dims)
            return bool(np.isfinite(found.values[np.isfinite(own.values)]).all())
        return False

    def _weights(self, name: Hashable, keys: Collection[Key], mean: Returned, cutout: Cutout, box: Box) -> np.ndarray:
        """As if the fields with those keys had a value in every cell."""
        full = {key: np.broadcast_to(True, cutout.arrays[key].shape) for key in keys}
        return self._combination.weights_of(name, mean, Cutout(cutout.box, {**cutout.arrays, **full}), box)

    def compare(self, cutout: Cutout, whole: Returned, parts: Sequence[tuple[Box, Returned]]) -> None:
        """Notes the variables of which two parts make the whole only if the gaps do not count."""
        for name, keys in self.keys.items():
            weights = functools.partial(self._weights, name, keys)
            without = merged_means(*((one.variables[name].values, one.weights[name]) for _, one in parts))
            counted = merged_means(*((one.variables[name].values, weights(one, cutout, box)) for box, one in parts))
            truth = whole.variables[name].values
            if (differences(counted[0], truth) & ~differences(without[0], truth)).any():
                self._refuted.add(name)

    def means(self) -> dict[Hashable, MeanWithGaps]:
        return {name: MeanWithGaps(self._mean.variables[name].values,
                                   self._weights(name, keys, self._mean, self._cutout, self._box),
                                   name in self._refuted) for name, keys in self.keys.items()}
