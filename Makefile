# Every target installs the Debian packages that it needs (packages.txt), and says which first.
# INSTALL_PACKAGES=no declines that. CMake does the building (CMakePresets.json).
# CONTRIBUTING.md says what each target is for.

JOBS ?= $(shell nproc)
PREFIX ?= /usr/local
BUNDLE ?= build/bundle
PYTHON ?= /usr/bin/python3
VENV = build/venv

export BLOCKWORK := $(CURDIR)/build/bin/blockwork

# $(call need,GROUPS)
need = @tools/install_packages.sh $(1)
# $(call configure,PRESET)
configure = cmake --preset $(1) --log-level=WARNING
sources = $(shell find include src libs apps examples python tests bench -name '*.[ch]pp')

# A test runs about a dozen processes that mostly wait, and uses two thirds of a core on average.
# tests/conftest.py orders the tests.
PYTEST = -m pytest -q --dist loadgroup --durations 10 -n $(shell echo $$(( $(JOBS) * 2 / 3 + 1 )))
CTEST = ctest -j $(JOBS) --output-on-failure --no-tests=error

.NOTPARALLEL:
.PHONY: blockwork everything demo check test test-packages test-release test-address test-thread test-fuzz \
	test-python test-versions test-wheel test-source s3-server wheel venv docs docs-tools lint format soak bench install bundle clean \
	compile-address compile-thread compile-fuzz run-lint run-unit run-simulations run-cluster run-python \
	run-address run-address-simulations run-thread run-fuzz

blockwork:
	$(call need,build etcd map)
	@test -f build/build.ninja || $(call configure,default)
	@ninja -C build -j $(JOBS) bin/blockwork blockwork_shared \
		blockwork_algorithms_shared blockwork_grids_shared blockwork_io_shared

# With the programs that only `make bench` and `make soak` run, so that they never stop compiling.
everything:
	$(call need,build python etcd bundle test)
	$(call configure,default)
	ninja -C build -j $(JOBS) all merge_bench gather_bench read_floor decode_floor fast_cells chunk_bench storage_bench tls_bench huge_merge

demo:
	$(call need,build etcd map python)
	@$(MAKE) --no-print-directory blockwork
	$(PYTHON) tools/demo.py

# About a minute once built. It leaves out the unit tests that wait for real timeouts.
check:
	$(call need,build etcd python format check)
	$(call configure,default)
	@clang-format-14 --dry-run --Werror $(sources)
	$(PYTHON) -m flake8
	$(PYTHON) tools/check_layers.py
	ninja -C build -j $(JOBS) bin/blockwork simulate simulation_stories unit_tests
	$(PYTHON) tools/check_portability.py build
	$(CTEST) --test-dir build --progress -E '^(Etcd|Objects|Tcp|Scale|Planted|Simulation.Seeds)'
	build/bin/simulate --seeds 1000 --processes $(JOBS)
	$(PYTHON) $(PYTEST) tests/packaging/test_documents.py tests/cluster/test_census.py

test: test-packages
	@JOBS=$(JOBS) tools/test_all.sh

# The parts of `make test`, each with what it needs. The script arranges the same stages side by
# side, so the stages named compile-* and run-* have no prerequisites of their own.
test-release: everything s3-server run-unit run-simulations run-cluster
test-python: everything s3-server venv docs-tools run-python
test-address: s3-server compile-address run-address-simulations run-address
test-thread: s3-server compile-thread run-thread
test-fuzz: compile-fuzz run-fuzz

# All at once, so that the whole list is shown, and any password asked for, at the start.
test-packages:
	$(call need,build map python etcd bundle check test clang format lint docs)

# The tests of object stores run a real server, which is built once with Go, into ~/.cache.
s3-server:
	@tools/s3_server.sh --build || [ $$? = 3 ]

run-unit:
	$(CTEST) --test-dir build -LE simulation

run-simulations:
	$(CTEST) --test-dir build -L simulation

run-cluster:
	$(PYTHON) $(PYTEST) tests

# The Python package as an analyst installs it, with what its tests and examples need from PyPI.
# ccache finds what `make` has compiled only if the compiler has the same name, and all paths are the
# same from the build's folder. So that folder is beside build/, and nanobind is not in a temporary one.
venv:
	$(call need,build)
	test -x $(VENV)/bin/pip || $(PYTHON) -m venv $(VENV)
	@echo "Installing Blockwork into $(VENV), with what pyproject.toml lists from PyPI"
	$(PYTHON) -c 'import tomllib; print(*tomllib.load(open("pyproject.toml", "rb"))["build-system"]["requires"], sep="\n")' | \
		$(VENV)/bin/pip install --quiet -r /dev/stdin
	CXX=$${CXX:-c++} CMAKE_BUILD_PARALLEL_LEVEL=$(JOBS) $(VENV)/bin/pip install --quiet \
		--no-build-isolation --config-settings build-dir=build-python ".[test]"

# The reference is read from the sources, so nothing is compiled.
docs-tools:
	$(call need,docs)
	test -x $(VENV)/bin/pip || $(PYTHON) -m venv $(VENV)
	$(VENV)/bin/pip install --quiet -r tools/site/requirements.txt

docs: docs-tools
	NO_MKDOCS_2_WARNING=1 $(VENV)/bin/mkdocs build
	@echo "Open build/site/index.html"

run-python:
	$(VENV)/bin/python $(PYTEST) tests/python

compile-address:
	$(call need,build python etcd test clang)
	$(call configure,address)
	ninja -C build-address -j $(JOBS)

run-address-simulations:
	$(CTEST) --test-dir build-address -L simulation -E Simulation.Seeds
	build-address/bin/simulate --seeds 1000 --processes $(JOBS)

run-address: export BLOCKWORK := $(CURDIR)/build-address/bin/blockwork
run-address:
	$(CTEST) --test-dir build-address -LE simulation
	$(PYTHON) $(PYTEST) tests -m sanitized

compile-thread:
	$(call need,build etcd test)
	$(call configure,thread)
	ninja -C build-thread -j $(JOBS) unit_tests

# The unit tests of what runs on threads of its own: the store, the ledgers, the log of events
# and the chunk cache.
run-thread:
	$(CTEST) --test-dir build-thread -L unit -R 'Bytes|Store|Ledger|FailedSync|BackgroundLog|Tcp.ARelay|Tcp.Strangers|ChunkReader|Objects.Many'

compile-fuzz:
	JOBS=$(JOBS) tests/fuzz/run.sh --build

run-fuzz:
	JOBS=$(JOBS) tests/fuzz/run.sh 10

wheel:
	$(call need,wheel)
	JOBS=$(JOBS) tools/manylinux/build.sh build/wheel dist

test-versions: blockwork venv
	JOBS=$(JOBS) PYTHON=$(PYTHON) tools/test_versions.sh

# These two are too slow for `make test`, so `make soak` runs them.
test-wheel: wheel
	$(call need,python check roots)
	JOBS=$(JOBS) $(PYTHON) -m pytest -q tests/installing/test_wheel.py

test-source:
	$(call need,build etcd python check roots)
	JOBS=$(JOBS) $(PYTHON) -m pytest -q tests/installing/test_source.py tests/installing/test_parts.py

lint:
	$(call need,build test format lint)
	$(call configure,default)
	@$(MAKE) --no-print-directory run-lint

run-lint:
	@clang-format-14 --dry-run --Werror $(sources)
	$(PYTHON) -m flake8
	$(PYTHON) tools/check_types.py
	$(PYTHON) tools/check_layers.py
	find src libs apps examples -name '*.cpp' | xargs -P $(JOBS) -n 1 clang-tidy-16 -p build --quiet

format:
	$(call need,format)
	@clang-format-14 -i $(sources)

soak: everything test-source test-wheel
	for campaign in tests/soak/*.sh; do bash $$campaign || exit; done

bench: everything venv wheel
	$(call need,bench)
	$(PYTHON) bench/run.py

install: blockwork
	cmake --install build --prefix $(PREFIX)

bundle: blockwork
	$(call need,bundle)
	tools/bundle.sh build $(BUNDLE)

clean:
	rm -rf build $(addprefix build-,address thread fuzz debug release minimal parts python) dist
