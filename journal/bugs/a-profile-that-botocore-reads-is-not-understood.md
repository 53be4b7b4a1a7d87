# A profile that the aws command reads was not understood

Group: input. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check.

**How it showed.** Keys in capitals were passed over, and the request went out without any. So were `name: value`, a quoted name, indented keys after an empty one, and `[DEFAULT]`.

**Cause.** The parser knew less than Python's configparser. It also merged the two files key by key, so that a key could get another's token, and preferred keys in `config` to a `credential_process`.

**Fix.** `libs/objects/config_file.cpp` [follows botocore](../stores-as-they-are.md#profiles), and has a fuzzer.

**Test.** `test_other_stores.py::test_a_profile_means_what_it_does_to_botocore`, `test_other_stores.py::test_a_secret_that_is_indented_into_another_value_is_neither_sent_nor_shown`

**Cost.** A header with blanks around its name, such as `[ default ]`, no longer names that profile, as it does not for botocore.
