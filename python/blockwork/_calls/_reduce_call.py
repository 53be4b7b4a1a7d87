"""The job of `bw.reduce` and of a joint histogram. It takes a DataArray as a Dataset of one variable."""

import contextlib
import math
import os
from collections.abc import Mapping
from typing import Any

import numpy as np

from .. import _engine
from .._errors import BadInput
from .._launching import _options
from .._plans import _sources
from .._plans._block import Answer
from .._reading import _input
from .._reading._graphs import given_name
from .._writing._attribute_rules import without_epoch, without_storage
from .._writing._stored_numbers import is_scaled, not_decoded, storage_of
from ._dataset_call import DatasetCall, as_dask, check_fits_in_script, identity_of
from ._folding import FoldedInputs, Folding
from ._groups import Groups, names_of_groups, names_of_labels
from ._library import load_xarray
from ._long_records import sliding_grid
from ._matching import MAX_DIMS, Fields
from ._other_variables import reduce_in_script
from ._reduced_output import ReducedOutput
from ._reduction import Reduction, assembled
from ._request import Request
from ._sizing import RANKING_NS

# Of cells that all hold a fill value, these give that value.
_KEEP_FILL = {"max", "mean", "median", "min", "quantile"}


class ReduceCall:
    """The blocks reduce the variables of real numbers that have one of the reduced dimensions."""

    def __init__(self, field: Any, how: Any, dim: Any, by: Any, weights: Any = None, q: Any = None) -> None:
        self._settings = dict(how=how, dim=dim, by=by) | {
            name: one for name, one in dict(weights=weights, q=q).items() if one is not None}
        self._dataset: Any = None
        named, grouping = {"field": field}, {}
        if hasattr(type(field), "data_vars"):
            self._dataset = field.set_coords([name for name in field.data_vars if name in names_of_labels(by)])
            grouping = {name: field[name] for name in names_of_groups(by) if name in self._dataset.data_vars}
            named = {f"the variable {name}": one for name, one in self._dataset.items() if one.dtype.kind in "biufc"}
        if not named:
            raise BadInput("the Dataset has no variable of real numbers")
        self._is_histogram = isinstance(by, Groups)
        binned = {f"fields[{i}]": one.variable for i, one in enumerate(by.classes)} if self._is_histogram else {}
        self._fields = fields = Fields(binned | named | ({} if weights is None else {"weights": weights}),
                                       has_any_rank=True)
        self._request = request = Request(
            how, dim, by, fields.get("weights"), q, dict(getattr(self._dataset, "sizes", {})) | fields.sizes,
            fields.coords | dict(getattr(self._dataset, "coords", {})) | grouping,
            max((fields[name] for name in named), key=lambda one: one.ndim))
        request.coords = {name: one for name, one in request.coords.items() if name not in grouping}
        taken = set(fields.sizes) - set(request.reduced) | set(request.coords)
        self._variables = {
            "result" if self._dataset is None and (given_name(one) is None or one.name in taken) else str(one.name): one
            for one in (fields[name] for name in named) if set(request.sizes_with(one.sizes)) & set(request.reduced)}
        if not self._variables:
            raise BadInput(f"no variable of real numbers has any of the dimensions {request.reduced}")
        if self._dataset is not None and request.kept_by_groups:
            self._refuse_variables_beside_groups()
        self._plan_reductions()
        self._by_script = {
            name: result for name in getattr(self._dataset, "data_vars", ()) if str(name) not in self._variables
            and (result := reduce_in_script(self._dataset, name, request, by)) is not None}

    def _refuse_variables_beside_groups(self) -> None:
        """If a dimension of the groups is kept, xarray's broadcasting of these depends on its route and on flox."""
        kept, groups = self._request.kept_by_groups, self._request.groups
        for name, one in self._dataset.data_vars.variables.items():
            if groups is None and (lacking := [dim for dim in kept if dim not in one.dims]):
                raise BadInput(f"`dim` does not name {lacking[0]}, so `by` would only repeat the variable {name} along "
                               "it: leave out `by`")
            if groups and str(name) in self._variables and not (set(groups.sizes) - set(kept)) & set(one.dims):
                raise BadInput(f"the groups vary along {kept[0]}, which is kept, and the variable {name} has none of "
                               f"their other dimensions: leave it out with .drop_vars({name!r})")

    def _plan_reductions(self) -> None:
        """The largest variable comes first, and gives the job its grid."""
        request, self._inputs = self._request, FoldedInputs(self._fields.reader)
        sizes = sorted(((name, request.sizes_with(one.sizes)) for name, one in self._variables.items()),
                       key=lambda pair: -math.prod(pair[1].values()))
        rank = min(max(len(own) for _, own in sizes), MAX_DIMS)
        largest = Folding.of(sizes[0][1], request.reduced, rank)
        self._sources: dict[str, Any] = {}
        self._reductions: dict[str, Reduction] = {}
        for name, own in sizes:
            variable, folding = self._variables[name], Folding.of(own, request.reduced).beside(largest)
            self._sources[name] = _engine.Source(self._inputs.field(variable, folding))
            self._reductions[name] = Reduction(request, variable, folding, self._inputs, self._dataset is not None)
        self._largest = self._reductions[sizes[0][0]]

    def _given_grid(self, blocks: Mapping[str, int]) -> dict[str, Any]:
        folding = self._largest.folding
        counts = _input.counts_by_name(blocks, "blocks", folding.dims, 1)
        for dim, length in self._fields.sizes.items():
            if counts.get(str(dim), 0) > length:
                raise BadInput(f"{dim} has {length} cells, which is too few for {counts[str(dim)]} blocks")
        return dict(cells=folding.shape,
                    blocks=[math.prod(counts.get(str(dim), 1) for dim in axis) for axis in folding.axes])

    def _choose_grid(self, run_options: Any, may_slide: bool) -> dict[str, Any]:
        """It also decides whether the blocks divide the groups or the cells."""
        chunks = self._inputs.chunk_boundaries(self._largest.folding)
        if divides_groups := self._largest.engine.should_divide_groups(chunks, run_options):
            for reduction in self._reductions.values():
                reduction.engine = reduction.engine.dividing_groups() if reduction.groups else reduction.engine
        grid = dict(zip(["cells", "blocks", "boundaries"], self._largest.engine.choose_grid(chunks, run_options)))
        merged = {axis for reduction in self._reductions.values() for axis in reduction.engine.merged_axes()}
        return (sliding_grid(grid, [] if divides_groups else chunks, merged) if may_slide else None) or grid

    def run(self, output: str | os.PathLike | None, periodic: Any, blocks: Mapping[str, int] | None,
            options: dict[str, Any]) -> Any:
        self._fields.check_names(periodic=_input.periodic_names(periodic), blocks=blocks)
        if output is not None:
            self._fields.check_output(output)
            self._refuse_lost_packing()
        run_options = _options.run_options(options)
        is_gathered = output is None or not all(reduction.sizes for reduction in self._reductions.values())
        if is_gathered:
            check_fits_in_script(sum(one.size_bytes() for one in self._reductions.values()), run_options,
                                 "give `output`" if output is None else "leave out what becomes a lone number")
        grid = self._given_grid(blocks) if blocks else self._choose_grid(run_options, may_slide=is_gathered)
        sources = self._inputs.variables + [self._dataset[name] for name in self._by_script]
        call = DatasetCall("histogram" if self._is_histogram else "reduce", self._fields, sources,
                           0 if "windows" in grid else None, grid, options)
        call.job._meanwhile = load_xarray
        if {"median", "quantile"} & set(self._request.statistics):
            call.ns_per_cell = RANKING_NS
        if not self._is_histogram:
            call.job.record_settings(**self._settings)
            call.job._other_inputs.append(self._settings["by"])
        call.job._identity += [repr((name, one.identity)) for name, one in self._reductions.items()]
        return self._gather(call, output) if is_gathered else self._write_by_blocks(call, output)

    def _refuse_lost_packing(self) -> None:
        statistics = self._request.statistics
        for name, one in self._variables.items() if statistics != ["count"] else ():
            if is_scaled(storage := storage_of(one.attrs, one.dtype)):
                raise not_decoded(name, storage, f"their {' and '.join(statistics)}")

    def _attrs_of(self, name: str) -> dict[str, Any]:
        attrs = without_storage((variable := self._variables[name]).attrs)
        storage = storage_of({key: one for key, one in variable.attrs.items() if key != "actual_range"}, variable.dtype)
        if set(self._request.statistics) <= _KEEP_FILL and not is_scaled(storage):
            attrs |= storage
        return without_epoch(attrs) if set(self._request.statistics) & {"sum", "std", "var", "count"} else attrs

    def _whole(self, results: Mapping[Any, Any]) -> Any:
        import xarray

        if self._dataset is None:
            (result,), (field,) = results.values(), self._variables.values()
            return xarray.DataArray(result, self._request.coords, name=field.name)
        variables = {name: self._by_script.get(name, results.get(str(name))) for name in self._dataset.data_vars}
        return xarray.Dataset({name: one for name, one in variables.items() if one is not None}, self._request.coords,
                              self._dataset.attrs)

    def _write_by_blocks(self, call: DatasetCall, output: Any) -> Any:
        import xarray

        samples = {name: xarray.Variable(list(one.sizes), np.empty([0] * len(one.sizes), one.type_of_result(
            _sources.type_of(self._variables[name]))), self._attrs_of(name)) for name, one in self._reductions.items()}
        coords = self._request.coords
        writer = ReducedOutput(call.job, output, self._reductions, samples, coords | self._by_script, coords,
                               {} if self._dataset is None else self._dataset.attrs)
        writer.declare(self._sources)
        whole = self._whole(call.run_and_read_back(writer.output, output))
        return whole.reset_index([name for name, index in whole.indexes.items() if index.nlevels > 1
                                  and name in whole.dims])

    def _gather(self, call: DatasetCall, output: Any) -> Any:
        """The blocks cannot write a lone number, so in that case the script writes the file."""
        parts = _engine.ReducedParts(plan := call.job._plan)
        with call.job.slide() if call.job.grid.windows else contextlib.nullcontext():
            for name, reduction in self._reductions.items():
                parts.add(plan, self._sources[name], reduction.engine)
        parts.gather(plan)

        def whole_of(result: Any) -> Any:
            import xarray

            wholes = assembled(parts, result, [(one, _sources.type_of(self._variables[name]))
                                               for name, one in self._reductions.items()])
            return self._whole({name: xarray.Variable(list(one.sizes), whole, self._attrs_of(name))
                                for (name, one), whole in zip(self._reductions.items(), wholes)})

        answer = Answer(call.job.grid, whole_of)
        if output is None:
            return call.run().get(answer)

        def to_write(result: Any) -> Any:
            return result.get(answer).rename(*self._variables) if self._dataset is None else result.get(answer)

        labels = identity_of({name: one for name, one in self._request.coords.items() if one.chunks is None})
        return as_dask(call.run_and_write(to_write, output, labels).get(answer))
