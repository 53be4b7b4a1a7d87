"""The variables of a Dataset that no block reduces, such as the bounds of its times, or the depth of the sea in a mean
over time. xarray deals with those in the script."""

from collections.abc import Hashable
from typing import TYPE_CHECKING, Any

from .._errors import BadInput
from ._groups import names_of_groups, with_resamplers
from ._request import Request

if TYPE_CHECKING:
    import xarray

_MAX_SCRIPT_BYTES = 256 << 20


def reduce_in_script(dataset: "xarray.Dataset", name: Hashable, request: Request, by: Any) -> "xarray.Variable | None":
    """None for one that is left out, as text is from a mean."""
    import xarray

    variable, groups = dataset[name].variable, request.groups
    dims, is_real = [dim for dim in request.reduced if dim in variable.dims], variable.dtype.kind in "biuf"
    is_grouped = groups is not None and bool(set(groups.sizes) & set(variable.dims))
    is_plain = not (request.is_list or request.fractions) and request.weights is None
    if (dims or is_grouped) and (not is_plain or (is_grouped and groups and groups.are_read_by_blocks)):
        return None
    statistics = [how for how in request.statistics for _ in (request.fractions if how == "quantile" else [how])]
    try:
        if variable.nbytes > _MAX_SCRIPT_BYTES:
            raise ValueError("it is too large for the script, which would have to reduce it")
        names = [one for one in dataset.data_vars if one == name or one in names_of_groups(by)]
        alone = dataset[names].groupby(with_resamplers(by)) if is_grouped else xarray.Dataset(
            {name: variable}, {"_none": [0]})
        with xarray.set_options(use_flox=False):  # so that no digit depends on whether it is installed
            results = [alone if how == "quantile" else getattr(alone, how)(dims or "_none", keep_attrs=True)
                       for how in statistics]
    except (KeyError, TypeError, ValueError) as error:
        raise BadInput(f"cannot reduce the variable {name}, so leave it out with .drop_vars({name!r}): "
                       f"{error}") from None
    if name not in results[0].data_vars:
        return None
    if request.listed and not is_real:
        return variable.compute()
    each = [result[name].variable.compute() for result in results]
    result = xarray.Variable.concat(each, next(iter(request.listed))) if request.is_list else each[0]
    if groups is None or is_grouped:
        return result
    sizes = dict(result.sizes) | groups.result_sizes
    result = result.set_dims({dim: sizes[dim] for dim in request.dims_of_result(variable.dims, True) if dim in sizes})
    if (has_cells := request.groups_with_cells()) is None:
        return result.copy()
    return xarray.Variable(result.dims, result.where(has_cells).data, result.attrs)
