# A C++ state loses fields in a recovery

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** After a death, a struct with `begin`, `data` and `resize` had lost its other fields. So had a derived struct whose field fitted in the padding of its base. A set lost its comparator, and shared pointers were parted.

**Cause.** Anything that could be looped over was taken for a container, and added fields were detected only by `sizeof`.

**Fix.** A plain struct is saved by its fields. Another class is a container only if it has an allocator or is a view. Fields in a base's padding, a comparator or hash with state, and a `shared_ptr` to what can change do not compile, and the message names the remedy.

**Test.** `Serialize.SavesAllFieldsOfAStructThatCanBeLoopedOver`, `Serialize.TakesADerivedClassOnlyIfItAddsNoFields`, `test_mistakes.py::test_the_first_error_names_the_remedy`

**Cost.** Such types, and a class of one's own that only wraps a container, need a `serialize` member now.
