# A callback failed if it wrote its environment as YAML

Group: identity. Kind: crash. Rank: 3. State: fixed.

**Found by.** A reviewer, in [the third search](../reviews/third-search-of-identity.md).

**How it showed.** `yaml.safe_dump(dict(os.environ))` raised `RepresenterError` in a worker.

**Cause.** To tell a copy of the environment from a use, its names were of a subclass of `str`.

**Fix.** They are plain, and are told by their identity.

**Test.** In `test_resuming.py`: `test_the_names_in_a_workers_environment_are_plain_texts` (deleted with the watchers, which it tested)

**Cost.** None.
