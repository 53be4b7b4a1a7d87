"""The jobs, sized so that each machine has 256 blocks and, in the census, 1 GiB of input."""


def command(load, machines):
    snapshots = max(machines // 4, 1)
    census = f"census --synthetic {snapshots},16,4096,8192 --smooth 8 -o catalog.csv"
    drill = f"drill --blocks {snapshots},32,32"
    return {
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
