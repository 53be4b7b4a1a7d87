"""What a client has set in the packages that the library's own calls obey, for the machines of a pool."""

import sys
import warnings
from typing import Any

import numpy as np

_OF_XARRAY = ("arithmetic_", "keep_attrs", "use_", "netcdf_engine_order")  # The others are for display and caches.


class Settings:
    def __init__(self) -> None:
        self._errors = np.geterr()
        self._on_error = np.geterrcall() if {"call", "log"} & set(self._errors.values()) else None
        # NumPy reports an error of arithmetic by such a warning, which a filter may turn into an exception.
        self._filters: list[Any] = [(action, text, RuntimeWarning, module, line) for action, text, kind, module, line
                                    in warnings.filters if issubclass(RuntimeWarning, kind)]
        xarray, dask = map(sys.modules.get, ("xarray", "dask"))
        self._xarray = xarray and {name: one for name, one in xarray.get_options().items()
                                   if name.startswith(_OF_XARRAY)}
        self._dask = dask and {name: dask.config.get(name, {}) for name in ("array", "optimization")}

    def apply(self) -> None:
        np.seterr(**self._errors)
        np.seterrcall(self._on_error)
        if self._xarray:
            import xarray

            present = xarray.get_options()  # Setting some of them gives a warning.
            xarray.set_options(**{name: one for name, one in self._xarray.items() if present[name] != one})
        if self._dask:
            import dask

            dask.config.set(self._dask)
        warnings.filters = [*self._filters, *warnings.filters]
