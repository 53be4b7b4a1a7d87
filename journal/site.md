# The site is built from the pages that the repository shows

2027-01-05

## The problem
The guides could not be searched, and never said "Jupyter", "map_overlap" or "rechunk". An analyst who has only the wheel has no repository in which to read
them, and a cluster often has no network. Only the tutorial's code was tested.

## The choices
We built only the options in bold, so there are no figures to compare. The site builds in about 4 s.

| question | choice | why not the others |
| --- | --- | --- |
| the generator | **MkDocs with the Material theme** | The pages are plain Markdown, and must still read well in the repository. Sphinx would need directives for side-by-side code and for its menus. |
| links that leave `docs/` | **a hook takes in whatever is linked**, and shows source files as pages | Links to a hosted repository need a network, and there is none yet. Moving the examples and the journal into `docs/` would part them from their code. |
| searching from `file://` | **the index and the search's worker are wrapped in scripts** | The theme's `offline` plugin loads a polyfill from a public server. A local server needs a forwarded port on a cluster. |
| the Python reference | **mkdocstrings, which reads the sources** | Importing the package would make `make docs` compile it. |
| the C++ reference | **Doxygen finds the public declarations, and a script copies them with their comments** | Doxygen's own pages would be outside the search. It also ignores plain `//` comments, and gives one that covers several declarations to the first alone. |

## How it is tested
[test_site.py](../tests/python/test_site.py) runs each guide's Python on [sample files](../docs/sample-data.md), runs both sides of the page on Dask and compares their
results, and compiles the programs of the page on MPI. DIY is in no Debian package, so its program runs only where a copy is at hand; it agreed at DIY's commit fd67ad6.
The test follows every link of the built site, and searches it in a browser for the words that analysts use. In the other guides, whole C++ programs are run, and fragments of C++ are not compiled.

Running the pages found a call that failed as it was shown: `bw.census` took no pattern such as `"currents_*.nc"`, though `bw.open` did.
