# The bugs

There is one page for each bug that was found in c3405da or since.
