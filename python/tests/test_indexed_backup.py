"""A backup accepts every kind of object that the index of a larger table has."""

from pathlib import Path

import numpy as np

import vlake


def create_indexed_table(lake: vlake.Connection) -> vlake.Table:
    vectors = np.random.default_rng(0).normal(size=(40_000, 64)).astype(np.float32)
    table = lake.create_table("media", 64)
    table.append({"id": np.arange(len(vectors)), "vector": vectors})
    table.wait_until_indexed(timeout=120)
    return table


def test_backup_with_a_cell_map_is_complete_and_can_be_activated(tmp_path: Path) -> None:
    with vlake.connect(tmp_path / "store") as lake:
        table = create_indexed_table(lake)
        assert table.backup(tmp_path / "backup").damaged_paths == []
    assert list((tmp_path / "backup").rglob("*.cell-map"))
    with vlake.connect(tmp_path / "backup") as lake:
        lake.open_table("media").activate()


def test_backup_of_a_table_that_has_lost_its_cell_map_can_be_activated(tmp_path: Path) -> None:
    with vlake.connect(tmp_path / "store") as lake:
        table = create_indexed_table(lake)
        for path in (tmp_path / "store").rglob("*.cell-map"):
            path.unlink()
        assert table.backup(tmp_path / "backup").damaged_paths
    with vlake.connect(tmp_path / "backup") as lake:
        lake.open_table("media").activate()
