# `make docs` builds build/site, which needs no server and no network. tools/site/hooks.py gives the site the
# repository's layout, so the paths below begin at its root.
site_name: Blockwork
site_dir: build/site
use_directory_urls: false
strict: true
hooks: [tools/site/hooks.py]
watch: [README.md, examples, include, journal, python]

validation:
  nav: {omitted_files: ignore}
  links: {anchors: warn, absolute_links: warn, unrecognized_links: warn}

theme:
  name: material
  font: false
  palette:
    - {media: "(prefers-color-scheme: light)", scheme: default, primary: blue grey, accent: blue}
    - {media: "(prefers-color-scheme: dark)", scheme: slate, primary: blue grey, accent: blue}
  features: [content.code.copy, navigation.footer, navigation.tabs, search.highlight]
extra:
  homepage: index.html
  polyfills: [search/worker.js]
extra_css: [docs/site.css]

markdown_extensions:
  - md_in_html
  - mdx_truly_sane_lists  # nests lists as GitHub does
  - pymdownx.highlight
  - pymdownx.superfences
  - tables
  - toc:
      permalink: true
      toc_depth: 4
      slugify: !!python/object/apply:pymdownx.slugs.slugify {kwds: {case: lower}}  # as GitHub does

plugins:
  - search: {separator: '[\s\-,:!=\[\]()"`/]+|\.(?!\d)|&[lg]t;'}
  - mkdocstrings:
      handlers:
        python:
          paths: [python]
          options:
            allow_inspection: false
            docstring_options: {warnings: false, returns_multiple_items: false, returns_named_value: false}
            docstring_section_style: list
            extensions: [tools/site/docstrings.py]
            filters: ["!^_"]
            heading_level: 3
            inherited_members: true
            line_length: 100
            members_order: source
            merge_init_into_class: true
            separate_signature: true
            show_bases: false
            show_attribute_values: false
            show_if_no_docstring: true
            show_root_heading: true
            show_source: false

nav:
  - Start:
      - Overview: README.md
      - docs/quick-start.md
      - docs/installing.md
      - docs/from-xarray.md
      - docs/from-mpi.md
      - "Tutorial: a job of your own": docs/tutorial.md
      - docs/sample-data.md
  - How to:
      - docs/how-do-i.md
      - Analyse:
          - docs/library.md
          - docs/tasks.md
          - docs/compute.md
          - docs/apply.md
          - docs/stencils.md
          - docs/labelling.md
          - docs/merge-trees.md
          - docs/particles.md
          - Find eddies in a model's output: docs/model-grids.md
          - docs/tiles.md
          - docs/tracks.md
          - docs/contours.md
      - Read and write:
          - docs/datasets.md
          - docs/axes.md
          - docs/rechunk.md
          - Write tables and fields: docs/output.md
          - docs/parquet.md
      - Write a job of your own:
          - docs/windows.md
          - docs/sliding.md
          - Combine the blocks' results: docs/merges.md
          - docs/check.md
      - Run:
          - docs/notebooks.md
          - docs/pool.md
          - Run under Slurm, or on any cluster: docs/cluster.md
          - Run in the cloud, from S3: docs/cloud.md
          - Keep the ledger in etcd: docs/ledger.md
      - When something goes wrong:
          - docs/resuming.md
          - docs/out-of-memory.md
          - Find out why a job was slow: docs/report.md
          - Continue a job that has paused: docs/paused.md
          - Deal with a bad machine: docs/bad-machines.md
  - Gallery: examples/README.md
  - Reference:
      - docs/api.md
      - Python:
          - docs/reference/library.md
          - docs/reference/jobs.md
          - docs/reference/files.md
      - docs/commands.md
      - docs/glossary.md
      - Definitions:
          - docs/spec/fields.md
          - docs/spec/census.md
          - docs/spec/grids.md
          - docs/spec/tiles.md
          - docs/spec/tracks.md
          - docs/spec/contours.md
          - docs/spec/append-note.md
          - docs/spec/command-line.md
          - docs/spec/drill.md
  - Design:
      - docs/promises.md
      - docs/promise-list.md
      - docs/known-issues.md
      - docs/performance.md
      - docs/architecture.md
      - src/README.md
      - src/protocol/README.md
      - docs/memory.md
      - docs/audit.md
      - journal/README.md
      - bench/README.md
      - CONTRIBUTING.md
      - CHANGELOG.md
