"""What a worker needs: a fit copy of the analyst's interpreter, and its blocks' states as bytes."""
