"""The jobs, sized so that each machine has 256 blocks and, in the census, 1 GiB of input.

`ocean-N`, `plain-N` and `rows-N` have N snapshots. Those that read files have a fixed size.
inputs.sh makes the files, in the folder `inputs` of --scratch. `stored-T,Z,Y,X` reads from the servers of store.py,
and `twin-T,Z,Y,X` makes up the same ocean, and so gives the same catalog.
`LOAD-parquet` writes that load's catalog as Parquet, to the servers of output_store.py.
"""
import re

STORE_PORT = 7070


def ocean(snapshots):
    """With 1,024 snapshots, the consortium's run: 3 TB in 65,536 blocks."""
    return f"{plain(snapshots)} --smooth 8 --blocks {snapshots},1,8,8"


def plain(snapshots):
    """The same ocean, with default options."""
    return f"census --synthetic {snapshots},42,2400,3600 --seed 91 -o catalog.csv"


def rows(snapshots):
    """Only its surface, so that a few machines make rows faster than one can write them."""
    return f"census --synthetic {snapshots},1,2400,3600 --seed 91 -o catalog.csv"


def stored_urls(shape, servers):
    """One file for each snapshot, dealt out to the servers on which store.py runs."""
    return [f"http://{servers[day % len(servers)]}:{STORE_PORT}/bucket/day{day:04}.nc"
            for day in range(int(shape.split(",")[0]))]


def command(load, machines, servers=(), parquet=None):
    if load.endswith("-parquet"):
        return [parquet if word == "catalog.csv" else word for word in command(load.removesuffix("-parquet"), machines)]
    if stored := re.fullmatch(r"(stored|twin)-([\d,]+)", load):
        files = stored_urls(stored[2], servers) if stored[1] == "stored" else ["--synthetic", stored[2]]
        return ["census", *files, "-o", "catalog.csv"]
    snapshots = max(machines // 4, 1)
    census = f"census --synthetic {snapshots},16,4096,8192 --smooth 8 -o catalog.csv"
    drill = f"drill --blocks {snapshots},32,32"
    deflated = "census ../inputs/rectilinear-16,16,1024,2048.nc -o catalog.csv"
    model = "census ../inputs/curvilinear-8,8,1024,2048.nc -o catalog.csv"
    if sized := re.fullmatch(r"(ocean|plain|rows)-(\d+)", load):
        return {"ocean": ocean, "plain": plain, "rows": rows}[sized[1]](int(sized[2])).split()
    return {
        "full": ocean(1024),
        "share": ocean(round(machines * 1024 / 997)),  # what each of 997 machines has of the full size
        "full-surface": f"{rows(1024)} --smooth 8 --blocks 1024,1,8,8",  # its blocks and rounds, with little to compute
        "drill-full": "drill --blocks 64,32,32 --rounds 40 --hot moving --commit 10",
        "merge-full": "drill --blocks 64,32,32 --rounds 40 --merge-every 1 --ghost-bytes 0 --state-bytes 8",
        "default": f"census --synthetic {snapshots},16,4096,8192 -o catalog.csv",
        "default-long": f"census --synthetic {4 * machines},10,2400,3600 -o catalog.csv",
        "default-window-4": f"census --synthetic {4 * machines},10,2400,3600 --window 4 -o catalog.csv",
        "huge": "census --synthetic 512,21,2400,3600 --smooth 8 --blocks 512,1,8,8 -o catalog.csv",
        "deflated": deflated,
        "deflated-across": f"{deflated} --blocks 16,1,8,8",
        "deflated-window-2": f"{deflated} --blocks 16,1,8,8 --window 2",
        "deflated-twin": "census --synthetic 16,16,1024,2048 -o catalog.csv",
        "model": model,
        "model-labels": f"{model} --blocks 8,1,8,8 --window 2 --labels labels.nc",
        "census": f"{census} --blocks {snapshots},1,32,32",
        "census-recut": f"{census} --blocks {max(snapshots // 2, 1)},2,16,24",
        "census-flat": f"{census} --blocks {snapshots},1,32,32 --schedule 1024,{snapshots}",
        "census-tree": f"{census} --blocks {snapshots},1,32,32 --schedule 4,64,16,{snapshots // 4}",
        "census-commits": f"{census} --blocks {snapshots},1,32,32 --commit 2",
        "merge": f"{drill} --rounds 40 --merge-every 1 --ghost-bytes 0 --state-bytes 8",
        "drill": f"{drill} --rounds 40 --hot moving --commit 10",
        "drill-long": f"{drill} --rounds 200 --hot moving --commit 10",
        "tiny": "census --synthetic 4,2,256,512 --blocks 4,1,8,8 -o catalog.csv",
    }[load].split()
