"""What ../years.py, its servers and its machines tell each other, through the store that also takes the catalog."""
import json
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / "bench"), str(ROOT / "tests/cluster")]
from object_store import StoreClient  # noqa: E402

BUCKET = "s3://catalogs"
RECORD = "years"  # the prefix of the daily files


@dataclass
class Plan:
    """The first fleet has the indices below `machines`, and the second those from there on."""
    shape: list[int]
    days: int
    floor_days: int  # that each machine of the first fleet downloads
    servers: list[str]
    rate: float  # of all servers together, in bytes a second
    machines: int
    processes: int
    memory_mb: int
    notice_s: float
    secret: str

    @property
    def new_machines(self) -> int:
        return self.machines * 3 // 4


@dataclass
class Timetable:
    """Times are by the clock."""
    start: float
    notice: float
    burst: float
    all_go: float
    new_fleet: float
    limit: float


class Board:
    """One run's messages, each of which is written once."""

    def __init__(self, server: str, run: str) -> None:
        host, port = server.split(":")
        self.store, self.prefix = StoreClient(host, int(port)), f"{BUCKET}/{run}"

    def put(self, name: str, value: Any) -> None:
        self.store.put(f"{self.prefix}/board/{name}", json.dumps(value).encode())

    def wait_for(self, name: str, limit: float = float("inf")) -> Any:
        while (text := self.store.get(f"{self.prefix}/board/{name}")) is None:
            if time.time() > limit:
                sys.exit(f"nobody has written {name}")
            time.sleep(0.5)
        return json.loads(text)

    def gather(self, name: str, count: int, limit: float = float("inf")) -> list[Any]:
        return [self.wait_for(f"{name}-{index}", limit) for index in range(count)]
