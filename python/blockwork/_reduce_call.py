"""The job of `bw.reduce`, which takes a DataArray as a Dataset of one variable."""

import math
import os
from collections.abc import Hashable, Mapping
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _engine, _input, _options, _outputs, _sources
from ._dataset_output import as_given
from ._errors import BadInput
from ._folding import Folding
from ._library import LibraryCall, as_dask, load_xarray
from ._matching import MAX_DIMS, Fields, without_epoch, without_storage
from ._reduced_output import ReducedOutput
from ._reduction import STATISTIC, Reduction, Request

if TYPE_CHECKING:
    import xarray

_MAX_SCRIPT_BYTES = 256 << 20  # of a variable that the script reduces itself


class ReduceCall:
    """The blocks reduce the variables of real numbers that have one of the reduced dimensions. xarray deals with the
    rest in the script, such as the bounds of the times, and the depth of the sea in a mean over time."""

    def __init__(self, field: Any, how: Any, dim: Any, by: Any, weights: Any) -> None:
        self._arguments = dict(how=how, dim=dim, by=by, weights=weights)
        self._dataset = field.set_coords([name for name in field.data_vars if name in _names_of_groups(by)]) if hasattr(
            field, "data_vars") else None
        named = {"field": field} if self._dataset is None else {
            f"the variable {name}": one for name, one in self._dataset.items() if one.dtype.kind in "biuf"}
        if not named:
            raise BadInput("the Dataset has no variable of real numbers")
        self._fields = fields = Fields(named | ({} if weights is None else {"weights": weights}), has_any_rank=True)
        whole = fields["field"] if self._dataset is None else self._dataset
        self._request = request = Request(how, dim, by, fields.get("weights"), dict(whole.sizes) | fields.sizes,
                                          fields.coords | ({} if self._dataset is None else dict(whole.coords)))
        taken = {*request.coords, *fields.sizes} - set(request.reduced) | set(request.coords)
        self._variables = {
            "result" if self._dataset is None and (one.name is None or one.name in taken) else str(one.name): one
            for one in map(fields.get, named) if set(request.sizes_with(one.sizes)) & set(request.reduced)}
        if not self._variables:
            raise BadInput(f"no variable of real numbers has any of the dimensions {request.reduced}")
        self._reductions = self._plan_reductions()
        self._by_script = {} if self._dataset is None else {
            name: result for name in self._dataset.data_vars
            if str(name) not in self._variables and (result := self._reduce_in_script(name)) is not None}

    def _plan_reductions(self) -> dict[str, Reduction]:
        """The largest variable comes first, and gives the job its grid."""
        request = self._request
        sizes = sorted(((name, request.sizes_with(one.sizes)) for name, one in self._variables.items()),
                       key=lambda pair: -math.prod(pair[1].values()))
        rank = min(max(len(own) for _, own in sizes), MAX_DIMS)
        largest = Folding.of(sizes[0][1], request.reduced, rank)
        return {name: Reduction(request, Folding.of(own, request.reduced).beside(largest), self._fields.reader,
                                self._dataset is not None) for name, own in sizes}

    def _reduce_in_script(self, name: Hashable) -> "xarray.Variable | None":
        """None for one that is left out, as text is from a mean."""
        import xarray

        request, variable, groups = self._request, self._dataset[name].variable, self._request.groups
        dims, is_real = [dim for dim in request.reduced if dim in variable.dims], variable.dtype.kind in "biuf"
        is_grouped = groups is not None and bool(set(groups.dims) & set(variable.dims))
        if (dims or is_grouped) and (request.is_list or request.weights is not None or (is_grouped and groups.is_lazy)):
            return None
        try:
            if variable.nbytes > _MAX_SCRIPT_BYTES:
                raise ValueError("it is too large for the script, which would have to reduce it")
            alone = self._dataset[[name]].groupby(self._arguments["by"]) if is_grouped else xarray.Dataset(
                {name: variable}, {"_none": [0]})
            with xarray.set_options(use_flox=False):  # so that no digit depends on whether it is installed
                results = [getattr(alone, how)(dims or "_none", keep_attrs=True) for how in request.statistics]
        except (KeyError, TypeError, ValueError) as error:
            raise BadInput(f"cannot reduce the variable {name}, so leave it out with .drop_vars({name!r}): "
                           f"{error}") from None
        if name not in results[0].data_vars:
            return None
        if request.is_list and not is_real:
            return variable.compute()
        each = [result[name].variable.compute() for result in results]
        result = xarray.Variable.concat(each, STATISTIC) if request.is_list else each[0]
        if groups is None or is_grouped:
            return result
        sizes = dict(result.sizes) | dict(zip(groups.coords, groups.shape))
        return result.set_dims({dim: sizes[dim] for dim in request.dims_of_result(variable.dims, True)}).copy()

    def _grid(self, blocks: Mapping[str, int] | None, run_options: Any) -> dict[str, Any]:
        name, largest = next(iter(self._reductions.items()))
        folding, variable = largest.folding, self._variables[name]
        if blocks:
            counts = _input.counts_by_name(blocks, "blocks", folding.dims, 1)
            for dim, length in self._fields.sizes.items():
                if counts.get(str(dim), 0) > length:
                    raise BadInput(f"{dim} has {length} cells, which is too few for {counts[str(dim)]} blocks")
            return dict(cells=folding.shape, blocks=[math.prod(counts.get(str(dim), 1) for dim in axis)
                                                     for axis in folding.axes])
        chunks = self._fields.reader.chunk_boundaries(variable) if set(variable.dims) == set(folding.dims) else []
        counts, boundaries = largest.engine.choose_blocks(
            chunks and folding.chunk_boundaries(dict(zip(variable.dims, chunks))), run_options)
        return dict(cells=folding.shape, blocks=counts, boundaries=boundaries)

    def run(self, output: str | os.PathLike | None, periodic: Any, blocks: Mapping[str, int] | None,
            options: dict[str, Any]) -> Any:
        self._fields.check_names(periodic=periodic, blocks=blocks)
        if output is not None:
            self._fields.check_output(output)
        run_options = _options.run_options(options)
        call = LibraryCall("reduce", self._fields, periodic=periodic, options=options,
                           grid=self._grid(blocks, run_options), broadcasts=False)
        call.job._meanwhile = load_xarray
        call.job.record_settings(**{name: value for name, value in self._arguments.items()
                                    if name != "weights" or value is not None})
        call.job._other_inputs += [self._arguments["by"], self._dataset]
        sources = {}
        for name, reduction in self._reductions.items():
            call.job._sources += [variable := self._variables[name], *reduction.inputs]
            dtype = _sources.working_type(_sources.type_of(variable))
            sources[name] = _engine.Source(reduction.folding.field(variable, self._fields.reader, dtype))
        identity = [reduction.identity for reduction in self._reductions.values()]
        if output is not None and all(reduction.sizes for reduction in self._reductions.values()):
            return self._write_by_blocks(call, sources, output, identity)
        size_bytes = sum(one.size_bytes() for one in self._reductions.values())
        if size_bytes > (memory_bytes := run_options.resources()[2]) // 2:
            raise BadInput(f"the result has {size_bytes >> 20} MB, too much to load with {memory_bytes >> 20} MB of "
                           "memory: give `output`" + ", and leave out what becomes a lone number" * bool(output))
        return self._gather(call, sources, output, identity)

    def _attrs_of(self, name: str) -> dict[str, Any]:
        attrs = without_storage(self._variables[name].attrs)
        return attrs if set(self._request.statistics) <= {"mean", "min", "max", "median"} else without_epoch(attrs)

    def _whole(self, results: Mapping[str, Any]) -> Any:
        import xarray

        if self._dataset is None:
            (result,), (field,) = results.values(), self._variables.values()
            return xarray.DataArray(result, self._request.coords, name=field.name)
        variables = {name: self._by_script.get(name, results.get(str(name))) for name in self._dataset.data_vars}
        return xarray.Dataset({name: one for name, one in variables.items() if one is not None}, self._request.coords,
                              self._dataset.attrs)

    def _write_by_blocks(self, call: LibraryCall, sources: Mapping[str, Any], output: Any, identity: Any) -> Any:
        import xarray

        samples = {name: xarray.Variable(list(one.sizes), np.empty([0] * len(one.sizes), one.type_of_result(
            _sources.type_of(self._variables[name]))), self._attrs_of(name)) for name, one in self._reductions.items()}
        coords = self._request.coords
        writer = ReducedOutput(call.job, output, self._reductions, samples, coords | self._by_script, coords,
                               {} if self._dataset is None else self._dataset.attrs)
        writer.declare(sources)
        opened = call.run_and_open(writer.file, output, None, identity, **as_given(samples))
        return _outputs.without_stacking(self._whole({
            name: xarray.Variable(sample.dims, opened.variables[name].astype(sample.dtype).data, sample.attrs)
            for name, sample in samples.items()}))

    def _gather(self, call: LibraryCall, sources: Mapping[str, Any], output: Any, identity: Any) -> Any:
        """The blocks cannot write a lone number, so in that case the script writes the file."""
        gathers = {name: _engine.reduce_to_script(call.job._plan, sources[name], one.engine)
                   for name, one in self._reductions.items()}

        def whole_of(result: Any) -> Any:
            return self._whole({name: self._reductions[name].to_variable(
                _engine.reduced_parts(result._result, gather), _sources.type_of(self._variables[name]),
                self._attrs_of(name)) for name, gather in gathers.items()})

        if output is None:
            return whole_of(call.run(identity))
        call.job._declare_provenance()
        file = _engine.WholeFile(_outputs.absolute(output), call.job._plan)

        def write(result: Any) -> None:  # on only one of the machines that run the script
            whole = whole_of(result)
            _outputs.write_from_memory(whole.rename(*gathers) if self._dataset is None else whole, file, output)

        return as_dask(whole_of(call.run(identity, finish=write)))


def _names_of_groups(by: Any) -> list[Hashable]:
    return [by] if isinstance(by, str) else list(by) if isinstance(by, (dict, list, tuple)) else []
