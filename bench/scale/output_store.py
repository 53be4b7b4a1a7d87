"""One S3 store of several servers, for the catalogs of the loads whose names end in `-parquet`.

    serve MINIO FOLDER SERVERS INDEX   runs one server in a new folder, and prints `serving` once it takes objects
    check JOB FOLDER SERVERS           prints the digest that this job's catalog has as a CSV, and needs DuckDB

SERVERS is from 2 to 16 of HOST or HOST:PORT, with commas between them. Any server answers for all objects.
"""
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PORT = 7071
BUCKET = "catalogs"
KEY, SECRET = "blockwork-test-id", "blockwork-test-secret"


def endpoint(server: str) -> str:
    return f"http://{server}" if ":" in server else f"http://{server}:{PORT}"


def catalog_of(job: str) -> str:
    return f"s3://{BUCKET}/{'.'.join(job.split('.')[:2])}/catalog.parquet"


def environment(servers: list[str], index: int) -> dict[str, str]:
    """The machines take the servers in turn, as a load balancer would have them do."""
    return {"AWS_ENDPOINT_URL": endpoint(servers[index % len(servers)]), "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": KEY, "AWS_SECRET_ACCESS_KEY": SECRET, "AWS_EC2_METADATA_DISABLED": "true",
            "no_proxy": "*"}


def ask(server: str, path: str, *options: str) -> bool:
    return subprocess.run(["curl", "--silent", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3",
                           "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                           "--user", f"{KEY}:{SECRET}", *options, f"{endpoint(server)}/{path}"],
                          stdout=subprocess.DEVNULL).returncode == 0


def serve(minio: str, folder: str, servers: list[str], index: int) -> None:
    """Every object is spread over all servers, with one part of parity."""
    settings = {"ROOT_USER": KEY, "ROOT_PASSWORD": SECRET, "UPDATE": "off", "CALLHOME_ENABLE": "off", "BROWSER": "off",
                "STORAGE_CLASS_STANDARD": "EC:1", "SCANNER_SPEED": "slowest",
                "CI_CD": "1",  # lets it use a folder on the system's disk
                "API_REQUESTS_MAX": "4096"}
    disks = [f"{endpoint(server)}{Path(folder, str(number)).resolve()}" for number, server in enumerate(servers)]
    process = subprocess.Popen(
        [minio, "server", "--quiet", "--certs-dir", f"{folder}/certs",
         "--address", ":" + endpoint(servers[index]).split(":")[-1], *disks],
        env=os.environ | {f"MINIO_{name}": value for name, value in settings.items()})
    signal.signal(signal.SIGTERM, lambda *_: process.kill())
    put = ["--request", "PUT", "--data", ""]
    while process.poll() is None and not ask(servers[index], f"{BUCKET}/ready/{index}", *put):
        if index > 0 or not ask(servers[0], BUCKET, *put):
            time.sleep(0.2)
    if process.poll() is None:
        print("serving", flush=True)
    sys.exit(process.wait())


def digest_as_csv(parquet: Path) -> tuple[str, int]:
    """That and the number of rows, by a reader that shares no code with the writer."""
    import duckdb

    # A CSV has nine digits. They are rounded half up, after one multiplication.
    duckdb.sql("create macro ten_to(n) as if(n < 0, 1 / pow(10, -n), pow(10, n));"
               "create macro rounded(x, scale) as sign(x) * floor(abs(x) * scale + 0.5) / scale;"
               "create macro nine_digits(x) as "
               "printf('%.9g', if(x = 0, x, rounded(x, ten_to(8 - floor(log10(greatest(abs(x), 1e-50)))))))")
    table = duckdb.sql(f"select * from '{parquet}'")
    cells = [f'nine_digits("{name}") as "{name}"' if str(kind) == "DOUBLE" else f'"{name}"'
             for name, kind in zip(table.columns, table.types)]
    with subprocess.Popen(["sha256sum"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as hasher:
        assert hasher.stdin is not None
        duckdb.sql(f"copy (select {', '.join(cells)} from '{parquet}') to '/dev/fd/{hasher.stdin.fileno()}' "
                   "(format csv, use_tmp_file false)")
        digest = hasher.communicate()[0][:16]
    return digest, duckdb.sql(f"select count(*) from '{parquet}'").fetchall()[0][0]


def check(job: str, folder: str, servers: list[str]) -> None:
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        copy = Path(scratch, "catalog.parquet")
        if not ask(servers[0], catalog_of(job).removeprefix("s3://"), "--output", str(copy)):
            sys.exit(f"cannot fetch {catalog_of(job)}")
        digest, rows = digest_as_csv(copy)
        print(f"{job}: {digest}, {rows} rows, {copy.stat().st_size} bytes")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["serve", program, place, names, number]:
            serve(program, place, names.split(","), int(number))
        case ["check", name, place, names]:
            check(name, place, names.split(","))
        case _:
            sys.exit(__doc__)
