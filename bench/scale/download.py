"""download.py DOWNLOAD_FLOOR T,Z,Y,X SERVER,SERVER,... INDEX MACHINES LEDGER_HOST NAME [download|inflate [CONNECTIONS]]

Downloads and inflates this machine's share of the files of store.py, beginning when all machines are ready, and prints
the seconds. NAME is one that the barrier on that host of the ledger has not seen.
"""
import subprocess
import sys
import time

import barrier
import loads

program, shape, servers, index, machines, ledger, name, *options = sys.argv[1:]
urls = loads.stored_urls(shape, servers.split(","))
share = urls[len(urls) * int(index) // int(machines):len(urls) * (int(index) + 1) // int(machines)]
with subprocess.Popen([program, *options, *["inflate", "8"][len(options):], *share], stdin=subprocess.PIPE,
                      stdout=subprocess.PIPE, text=True) as floor:
    floor.stdout.readline()
    time.sleep(max(barrier.wait(ledger, name, int(machines)) - time.time(), 0))
    print(name, floor.communicate("\n")[0], end="")
sys.exit(floor.returncode)
