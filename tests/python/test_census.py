import subprocess
import sys
from pathlib import Path

import pandas as pd
import pytest
from harness import ROOT

import blockwork as bw


def test_the_table_is_the_references_catalog(tmp_path):
    ocean, kept = tmp_path / "ocean.nc", tmp_path / "kept.csv"
    installed_command = Path(sys.executable).with_name("blockwork")
    subprocess.run([installed_command, "synth", "3,2,128,256", "-o", ocean], check=True)
    table = bw.census(ocean, blocks=(3, 1, 2, 2), min_cells=6, machines=3, processes=1, kill="m2@2")
    assert len(table) > 0 and len(table) == table.attrs["eddies"]
    assert table.attrs["recoveries"] >= 1

    table.to_csv(tmp_path / "table.csv", index=False)
    subprocess.run([sys.executable, ROOT / "reference/census.py", ocean, "--min-cells", "6",
                    "--check", tmp_path / "table.csv"], check=True)
    again = bw.census([ocean], output=kept, min_cells=6, processes=2, dir=tmp_path / "job")
    pd.testing.assert_series_equal(again["id"], pd.read_csv(kept)["id"])
    pd.testing.assert_series_equal(again["id"], table["id"])


def test_a_missing_file_is_bad_input(tmp_path):
    with pytest.raises(bw.BadInput, match="absent.nc"):
        bw.census(tmp_path / "absent.nc")
