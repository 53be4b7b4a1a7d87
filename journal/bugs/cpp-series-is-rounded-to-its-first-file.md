# In C++, the library rounded a series to float32 if its first file was float32

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** `bw::quantile` of a file of floats and one of doubles differed from NumPy's, with status 0.

**Cause.** `Field` took its type from the first file.

**Fix.** It asks the variable, which looks at every file, as Python does.

**Test.** `field_test.cpp`: `ASeriesIsOfDoublesIfAnyOfItsFilesIs`

**Review.** The reviewer's first case passes. Otherwise it was only read.

**Cost.** Such a series is read as doubles.
