"""Checks the arguments of a reduction, and works out how its result is labelled."""

from collections.abc import Hashable, Iterable, Mapping
from typing import Any

import numpy as np

from .._errors import BadInput
from .._reading._input import names_in
from ._groups import Groups, groups_of

STATISTICS = ["sum", "mean", "std", "min", "max", "count", "var", "median", "quantile"]
_WEIGHTED = {"sum", "mean", "std", "var"}


class Request:
    """The arguments of a reduction, which are the same for each variable of a Dataset. Raises BadInput.

    Only the coordinates of `field` count. `by` may be Groups already.

    Attributes:
        statistics, reduced: lists of names.
        fractions: those of the quantiles.
        listed: the name and length of the dimension that holds several statistics or quantiles, if there is one.
        groups: None if there are none, or if they make no difference.
        kept_by_groups: the dimensions along which `by` varies, and that are not reduced.
        coords: those of the result.
    """

    def __init__(self, how: Any, dim: Any, by: Any, weights: Any, q: Any, sizes: Mapping[Hashable, int],
                 coords: Mapping[Hashable, Any], field: Any) -> None:
        self.is_list, self.weights = isinstance(how, (list, tuple)), weights
        self.statistics = list(how) if self.is_list else [how]
        self._check_statistics()
        self._check_weights(sizes)
        self.fractions = self._fractions(q)
        # A dimension of the weights replaces the field's scalar coordinate of that name.
        coords = {name: one for name, one in coords.items() if name not in sizes or one.dims} | {
            name: weights[name] for name in getattr(weights, "indexes", ()) if name in coords and not coords[name].dims}
        groups = by if by is None or isinstance(by, Groups) else groups_of(by, sizes, coords, field)
        self.reduced = self._dims_to_reduce(dim, groups, sizes)
        self.groups = groups if groups and self._is_grouped_by(groups) else None
        self.reduced += [dim for dim in self.groups.layers if dim not in self.reduced] if self.groups else []
        self.kept_by_groups = [dim for dim in groups.sizes if dim not in self.reduced] if groups else []
        self.coords = {name: getattr(coordinate, "variable", coordinate) for name, coordinate in coords.items()
                       if not set(coordinate.dims) & set(self.reduced)} | (self.groups.coords if self.groups else {})
        self.listed: dict[Hashable, int] = {}
        if self.is_list or self.fractions:
            self._label_statistics(q, set(sizes) - set(self.reduced))

    def _check_statistics(self) -> None:
        for how in self.statistics or [self.statistics]:
            if not isinstance(how, str) or how not in STATISTICS:
                raise BadInput(f"`how` must be one of {', '.join(STATISTICS)}, or a list of them, and not {how!r}")
            if self.statistics.count(how) > 1:
                raise BadInput(f"`how` names {how} twice")

    def _check_weights(self, sizes: Mapping[Hashable, int]) -> None:
        if self.weights is None:
            return
        if {"median", "quantile"} & set(self.statistics) or not _WEIGHTED & set(self.statistics):
            raise BadInput("`weights` apply to sum, mean, std and var, which may stand in a list with min, max and "
                           "count. To leave out the cells of weight 0, reduce field.where(weights != 0)")
        if not hasattr(self.weights, "sizes") or not dict(self.weights.sizes).items() <= dict(sizes).items():
            raise BadInput(f"`weights` must be a DataArray with some of the sizes {dict(sizes)}")
        variable = getattr(self.weights, "variable", None)
        if variable is not None and variable._in_memory and variable.isnull().any():  # the blocks check any others
            raise BadInput("a weight is NaN: replace those with 0, as with weights.fillna(0)")

    def _fractions(self, q: Any) -> list[float]:
        if (q is None) == ("quantile" in self.statistics):
            raise BadInput("`q` and the statistic \"quantile\" go together, as in how=\"quantile\", q=0.9")
        numbers = np.asarray([] if q is None else q)
        if q is not None and (numbers.dtype.kind not in "iuf" or numbers.ndim > 1 or not numbers.size
                              or not ((numbers >= 0) & (numbers <= 1)).all()):
            raise BadInput(f"`q` must be a number from 0 to 1, or a list of them, and not {q!r}")
        return numbers.astype(float).ravel().tolist()

    def _is_grouped_by(self, groups: Groups) -> bool:
        """As in xarray, groups make no difference unless one of their dimensions is reduced."""
        if groups.count >= 2**31:
            raise BadInput(f"{groups.count} groups are too many: there must be fewer than 2**31")
        if set(groups.sizes) & set(self.reduced):
            return True
        if groups.are_read_by_blocks or (groups.codes.max(groups.layers) < 0).any():
            raise BadInput(f"`dim` does not name {next(iter(groups.sizes))}, so `by` would only drop the cells that "
                           "are in no group: select the others first, and leave out `by`")
        return False

    def _label_statistics(self, q: Any, kept: set[Hashable]) -> None:
        import xarray

        name = "statistic" if self.is_list else "quantile"
        if name in kept or (name in self.coords and self.coords[name].dims):
            raise BadInput(f"this `how` adds the dimension {name}, and the field has one: rename it")
        labels = np.array([label for how in self.statistics for label in (
            [f"quantile_{one}" for one in self.fractions] if how == "quantile" else [how])]
        ) if self.is_list else np.array(q, float)
        self.coords[name] = xarray.Variable([name] * labels.ndim, labels)
        self.listed = dict(self.coords[name].sizes)

    @staticmethod
    def _dims_to_reduce(dim: Any, groups: Groups | None, sizes: Mapping[Hashable, int]) -> list[Hashable]:
        if dim is None or dim is ...:
            return list(groups.sizes) if groups and dim is None else list(sizes)
        names = list(dict.fromkeys(names_in(dim)))
        for name in names or [dim]:
            if not names or name not in sizes:
                raise BadInput(f"`dim` names {name!r}, which is no dimension of the field; "
                               f"choose from: {', '.join(map(str, sizes))}")
        return names

    def sizes_with(self, own: Mapping[Hashable, int]) -> dict[Hashable, int]:
        """Those of a variable once it is broadcast against the weights, and against groups that concern it."""
        if self.groups and self.groups.are_bins_of_histogram:
            return self.groups.sizes
        sizes = dict(own) | ({} if self.weights is None else dict(self.weights.sizes))
        groups = self.groups
        return sizes | (groups.sizes if groups and (groups.layers or set(groups.sizes) & set(sizes)) else {})

    def groups_with_cells(self) -> Any:
        """A mask for a variable that lacks the groups' dimensions. None if that keeps its value in every group."""
        import xarray

        if (groups := self.groups) is None or self.kept_by_groups or not len(groups.empty):
            return None
        has_cells = ~np.isin(np.arange(groups.count), groups.empty)
        return xarray.Variable(list(groups.coords), has_cells.reshape(list(groups.result_sizes.values())))

    def dims_of_result(self, dims: Iterable[Hashable], is_in_dataset: bool) -> list[Hashable]:
        """In the order of xarray. The groups take the place of their dimension if they have only one."""
        groups = self.groups
        dims = [dim for dim in dims if not groups or dim not in groups.layers]
        kept, new = [dim for dim in dims if dim not in self.reduced], list(groups.coords) if groups else []
        if len(new) == 1 and is_in_dataset:
            ordered = new + kept
        elif groups and len(new) == len(groups.sizes) == 1 and not groups.are_bins_of_histogram:
            ordered = [new[0] if dim in groups.sizes else dim for dim in dims if dim in [*kept, *groups.sizes]]
        else:
            ordered = kept + new
        if len(set(ordered)) < len(ordered):
            raise BadInput(f"the result would have the dimensions {ordered}: give `by` another name")
        return [*self.listed, *ordered]
