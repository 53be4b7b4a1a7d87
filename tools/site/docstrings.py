"""Teaches Griffe, which reads the docstrings for the reference, two forms that Google's style allows."""
import re

import griffe


class Docstrings(griffe.Extension):
    def on_instance(self, *, obj, **_):
        if obj.docstring:
            text = re.sub(r"(?m)^Example:$", "Examples:", obj.docstring.value)
            # Several arguments may share a description. Griffe would take what follows a plain space for a type.
            obj.docstring.value = re.sub(r"(?m)^    \w+(, \w+)+:", lambda names: names[0].replace(", ", ",\xa0"), text)
