# `blockwork tracks` refused a catalog that pandas had saved again

Group: input. Kind: broken promise. Rank: 5. State: fixed.

**Found by.** An independent check that opened data as it is published.

**How it showed.** The message said that Blockwork reads only the Parquet that it writes, although rows may be removed from a catalog.

**Cause.** The reader knew only the one encoding that we write for each type, and only zstd.

**Fix.** It reads flat tables in every encoding of the format but the obsolete packing of levels, with both versions of pages, and with Snappy, gzip, zstd or LZ4. Brotli, LZO, decimals and nested columns are refused by name. The index that pandas saves is passed over. Such a file has lost our attributes, so the calendar of dates in text is found as for a CSV.

No checksum covers the header of a page. Once the reader heeded the encoding in there, one damaged bit could have given other numbers, so a page of our own must still have a checksum and the encoding that we write.

**Test.** `test_foreign_parquet.py`, with pandas, PyArrow, fastparquet, Polars and DuckDB.
