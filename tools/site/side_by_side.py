"""Shows the pairs of functions in an example side by side, where a page has `<!-- side by side: PATH -->`."""
import ast
import re
import textwrap

MARK = re.compile(r"^<!-- side by side: (\S+) -->$", re.MULTILINE)
SIDES = {"xarray": "xarray and Dask", "blockwork": "Blockwork"}


def expanded(markdown, folder):
    return MARK.sub(lambda mark: "\n".join(sections((folder / mark[1]).read_text())), markdown)


def sections(source):
    functions = {node.name: node for node in ast.parse(source).body if isinstance(node, ast.FunctionDef)}

    def code_of(function):
        first = function.body[ast.get_docstring(function) is not None].lineno
        return textwrap.dedent("\n".join(source.splitlines()[first - 1:function.end_lineno]))

    for name, function in functions.items():
        if name.endswith("_with_xarray"):
            title, _, text = ast.get_docstring(function).partition("\n")
            yield f'### {title}\n\n<div class="side-by-side" markdown>\n'
            for side, label in SIDES.items():
                yield f'```python title="{label}"\n{code_of(functions[name.removesuffix("xarray") + side])}\n```\n'
            yield f"</div>\n{text}\n"
