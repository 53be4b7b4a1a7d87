# UNTRIED: this file has been checked against the schema, but has never run on GitHub.
name: CI

on:
  push:
    branches: [main]
    tags: ["v*"]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: ${{ github.event_name == 'pull_request' }}

jobs:
  make:
    name: make ${{ matrix.target }}
    runs-on: ubuntu-24.04
    timeout-minutes: 240
    strategy:
      fail-fast: false
      matrix:
        # The first six are `make test`, side by side.
        target: [lint, test-fuzz, test-thread, test-address, test-release, test-python, test-source, test-wheel]
    container:
      image: debian:12
      # The fault tests make network namespaces, and leave orphans for an init to collect.
      options: --privileged --init
    env:
      CCACHE_DIR: /ccache
      CCACHE_MAXSIZE: 1G
    steps:
      - run: apt-get update && apt-get install --yes --no-install-recommends ca-certificates git make zstd
      - uses: actions/checkout@v4
      - uses: actions/cache@v4
        with:
          path: /ccache
          key: ccache-${{ matrix.target }}-${{ github.sha }}
          restore-keys: ccache-${{ matrix.target }}-
      # GCC 12's thread sanitizer cannot start under the wider address randomization of newer kernels.
      - if: matrix.target == 'test-thread'
        run: echo 28 > /proc/sys/vm/mmap_rnd_bits
      - run: make ${{ matrix.target }}
      - if: matrix.target == 'test-wheel'
        uses: actions/upload-artifact@v4
        with:
          name: wheel
          path: dist/*.whl
          if-no-files-found: error
