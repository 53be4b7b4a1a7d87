"""Times each T_* switch by itself. With `start`, times the program in this folder and MPI."""
import json, os, shutil, subprocess, sys, time
S = " --ghost-bytes 256 --state-bytes 1024"
MERGE = "--blocks 4,4,4 --rounds 10000 --merge-every 1" + S
L = {"none": ("--blocks 1,4,4 --rounds 1", 4, ""), "none1": ("--blocks 1,4,4 --rounds 1", 1, ""),
     "shm": (MERGE, 1, "NOPACE=1 HISTORY=1 NODIRECT=1 NODEFER=1 ALONE=1 --schedule=64 --schedule=4,4,4 --schedule=16,4 --recovery=rollback"),
     "tcp": (MERGE, 4, "NOPACE=1 HISTORY=1 ALONE=1 NOFAULT=1 --recovery=rollback"),
     "fine": ("--blocks 64,32,32 --rounds 600" + S, 4, ""),
     "f200": ("--blocks 64,32,32 --rounds 200" + S, 4,
              "NOLINE=1 STATE=0 NOKEEP=1 NOPARTNERS=1 NOFAULT=1 SLICE=70 SLICE=150 SLICE=1000 BAND=1 --recovery=rollback"),
     "heavy": ("--blocks 16,16,16 --rounds 80 --state-bytes 262144 --passes 4 --merge-every 20", 4, ""),
     "hot": ("--blocks 16,16,16 --rounds 100 --ghost-bytes 16384 --merge-every 50 --hot moving", 4, "NOFAULT=1 --recovery=rollback")}
for name, (drill, machines, variants) in L.items():
    answers = set()
    print(name, end=": ")
    for v in [""] + (["mpi"] if sys.argv[1] == "start" else variants.split()):
        shutil.rmtree("job", ignore_errors=True)
        c = (f"env {'T_' + v if v[:1].isupper() else ''} build/bin/blockwork drill {drill} --machines {machines} "
             f"--processes {16 // machines} --dir job --json {v.replace('=', ' ') if v[:1] == '-' else ''}")
        if v == "mpi":
            c = f"mpirun -n 16 --oversubscribe --allow-run-as-root {'--mca btl tcp,self --mca btl_tcp_if_include lo' * (machines > 1)} ./mpi {drill}"
        t = time.time()
        o = subprocess.run(["timeout", "20", *c.split()], capture_output=True, text=True)
        t = time.time() - t
        j = json.loads(o.stdout) if o.returncode == 0 else {"answer": None}
        answers.add(j["answer"])
        print(f"{v} {t:.3f}/{j.get('compute_seconds', j.get('commits'))}/{j.get('blocks_moved', '')}", end="; ")
    print("" if len(answers) == 1 and None not in answers else "DIFFER", flush=True)
