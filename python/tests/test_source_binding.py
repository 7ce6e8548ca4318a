"""Which Iceberg metadata files a plain sync accepts, and which need `replace_source`."""

import json
import subprocess
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from lake_support import (
    assert_equal_rows,
    assert_refused,
    create_rows,
    create_source,
    open_catalog,
    replace_after_refusal,
    run_lake,
    run_named_command,
    serve_rest_catalog,
)

import vlake

SHORT_LOG = {"write.metadata.previous-versions-max": "1"}
NO_OLD_FILES = SHORT_LOG | {"write.metadata.delete-after-commit.enabled": "true"}


@pytest.fixture
def lake(tmp_path):
    (tmp_path / "warehouse").mkdir()
    with run_lake(tmp_path / "store", tmp_path / "warehouse") as lake:
        yield lake


@pytest.fixture
def catalog(lake, tmp_path):
    with open_catalog(tmp_path, lake.warehouse.as_uri()) as catalog:
        yield catalog


@pytest.fixture
def table(lake):
    return lake.create_table("items")


def record_response(source):
    """Return a replica of the catalog that stays at the present metadata file of `source`."""
    return SimpleNamespace(metadata_location=source.metadata_location, refresh=lambda: None)


def shift_time(source, offset_ms):
    """Date the present metadata file as a writer with another clock would."""
    path = Path(source.metadata_location.removeprefix("file://"))
    metadata = json.loads(path.read_text())
    metadata["last-updated-ms"] += offset_ms
    path.write_text(json.dumps(metadata))
    source.refresh()


def check_swap(lake, table, source, stale_responses):
    """Check that only a replacement makes `table` follow `source`, and that nothing undoes it."""
    replace_after_refusal(lake, table, vlake.SourceMismatchError, iceberg=source)
    for row_id in [100, 101]:
        for response in stale_responses:
            assert_refused(table, vlake.SourceMismatchError, iceberg=response)
        assert_equal_rows(table, source.scan().to_arrow())
        source.append(create_rows([row_id]))
        assert table.sync(iceberg=source).added_file_count == 1


@pytest.mark.parametrize("directory", ["items", "successor"])
def test_source_that_is_created_again_needs_a_replacement(lake, catalog, table, directory):
    source = create_source(
        catalog, "items", create_rows([1, 2]), location=f"{lake.warehouse}/items"
    )
    table.sync(iceberg=source)
    response = record_response(source)
    catalog.drop_table("media.items")
    location = f"{lake.warehouse}/{directory}"
    source = create_source(catalog, "items", create_rows([7]), location=location)
    check_swap(lake, table, source, [response, response.metadata_location])


@pytest.mark.parametrize("is_staged_first", [False, True])
@pytest.mark.parametrize("offset_ms", [0, 3_600_000])
def test_stale_response_does_not_undo_a_swap(lake, catalog, table, is_staged_first, offset_ms):
    names = ["staged", "items"] if is_staged_first else ["items", "staged"]
    sources = {name: create_source(catalog, name, create_rows([len(name)])) for name in names}
    table.sync(iceberg=sources["items"])
    synced_response = record_response(sources["items"])
    sources["items"].append(create_rows([2]))
    shift_time(sources["items"], offset_ms)
    catalog.drop_table("media.items")
    source = catalog.rename_table("media.staged", "media.items")
    check_swap(lake, table, source, [synced_response, record_response(sources["items"])])


def test_stale_response_does_not_undo_the_swap_of_a_table_that_was_synced_before(
    lake, catalog, table
):
    old_source = create_source(catalog, "items", create_rows([1]))
    table.sync(iceberg=old_source)
    staged_source = create_source(catalog, "staged", create_rows([7]))
    replace_after_refusal(lake, table, vlake.SourceMismatchError, iceberg=staged_source)
    catalog.drop_table("media.items")
    table.sync(iceberg=catalog.rename_table("media.staged", "media.items"))
    assert_refused(table, vlake.SourceMismatchError, iceberg=record_response(old_source))
    assert_equal_rows(table, create_rows([7]))


def test_stale_response_of_an_interim_table_is_refused_after_a_rename_back(lake, catalog, table):
    table.sync(iceberg=create_source(catalog, "items", create_rows([1])))
    catalog.rename_table("media.items", "media.backup")
    location = f"{lake.warehouse}/interim"
    response = record_response(create_source(catalog, "items", create_rows([4]), location=location))
    catalog.drop_table("media.items")
    source = catalog.rename_table("media.backup", "media.items")
    assert_refused(table, vlake.SourceMismatchError, iceberg=response)
    assert not table.sync(iceberg=source).is_changed
    assert_equal_rows(table, create_rows([1]))


def test_each_of_several_swaps_needs_a_replacement(lake, catalog, table):
    sources = {name: create_source(catalog, name, create_rows([len(name)])) for name in ["a", "bb"]}
    source = create_source(catalog, "items", create_rows([0]))
    table.sync(iceberg=source)
    sources["first"], previous_name = source, "first"
    for name in ["a", "bb", "first"]:
        sources[previous_name] = catalog.rename_table("media.items", f"media.{previous_name}")
        source = catalog.rename_table(f"media.{name}", "media.items")
        del sources[name]
        check_swap(lake, table, source, [record_response(it) for it in sources.values()])
        previous_name = name


def test_table_of_the_same_name_in_another_catalog_needs_a_replacement(
    lake, catalog, table, tmp_path
):
    (tmp_path / "other").mkdir()
    with open_catalog(tmp_path / "other", (lake.warehouse / "other").as_uri()) as other_catalog:
        other_source = create_source(other_catalog, "items", create_rows([7]))
        table.sync(iceberg=(source := create_source(catalog, "items", create_rows([1]))))
        check_swap(lake, table, other_source, [source])


def test_command_follower_exits_at_a_response_of_another_table(lake, catalog, table):
    table.sync(iceberg=create_source(catalog, "items", create_rows([1])))
    other_source = create_source(catalog, "other", create_rows([7]))
    with serve_rest_catalog(Mock(load_table=lambda _: other_source)) as url:
        arguments = ["--iceberg", f"{url}/tables/items", "--catalog-credential", "vlake:secret"]
        command = lake.format_command("sync", "items", *arguments, "--follow")
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert result.returncode == 1
        assert_equal_rows(table, create_rows([1]))
        assert "secret" not in result.stderr
        other_source.append(create_rows([8]))
        run_named_command(lake, result.stderr, *arguments[2:])
    assert_equal_rows(table, create_rows([7, 8]))


def test_python_follower_ends_when_another_table_gets_the_name(catalog, table):
    source = create_source(catalog, "items", create_rows([1]))
    versions = table.follow(iceberg=source, interval_seconds=0)
    next(versions)
    catalog.drop_table("media.items")
    new_source = create_source(catalog, "items", create_rows([7]))
    with pytest.raises(ValueError, match="UUID"):
        next(versions)
    assert_equal_rows(table, create_rows([1]))
    table.sync(iceberg=new_source, replace_source=True)
    assert_equal_rows(table, create_rows([7]))


@pytest.mark.parametrize("format_version", [1, 2])
def test_time_of_a_file_that_has_left_the_log_does_not_count(catalog, table, format_version):
    properties = SHORT_LOG | {"format-version": format_version}
    source = create_source(catalog, "items", create_rows([1, 2]), properties=properties)
    shift_time(source, 30_000)
    response = record_response(source)
    source.delete("id = 2")
    source.append(create_rows([3]))
    table.sync(iceberg=source)
    assert_refused(table, vlake.StaleMetadataError, iceberg=response)
    assert_equal_rows(table, create_rows([1, 3]))


@pytest.mark.parametrize("properties", [SHORT_LOG | {"format-version": 1}, SHORT_LOG, NO_OLD_FILES])
def test_sync_catches_up_after_the_synced_file_has_left_the_log(catalog, table, properties):
    source = create_source(catalog, "items", create_rows([0]), properties=dict(properties))
    table.sync(iceberg=source)
    for row_id in range(1, 5):
        source.append(create_rows([row_id]))
    table.sync(iceberg=source)
    assert_equal_rows(table, create_rows(range(5)))


def test_version_whose_ancestry_cannot_be_proven_needs_a_replacement(lake, catalog, table):
    properties = NO_OLD_FILES | {"format-version": 1}
    source = create_source(catalog, "items", create_rows([0]), properties=properties)
    table.sync(iceberg=source)
    for row_id in range(1, 5):
        source.append(create_rows([row_id]))
    replace_after_refusal(lake, table, vlake.StaleMetadataError, iceberg=source)
    assert_equal_rows(table, create_rows(range(5)))


@pytest.mark.parametrize("properties", [{}, SHORT_LOG, SHORT_LOG | {"format-version": 1}])
def test_stale_response_does_not_restore_an_abandoned_branch(lake, catalog, table, properties):
    source = create_source(catalog, "items", create_rows([0]), properties=dict(properties))
    restored_location, responses = source.metadata_location, []
    # The table syncs only the third commit of the branch.
    for row_id in range(1, 7):
        source.append(create_rows([row_id]))
        responses.append(record_response(source))
    table.sync(iceberg=responses[2])
    catalog.drop_table("media.items")
    source = catalog.register_table("media.items", restored_location)
    replace_after_refusal(lake, table, vlake.StaleMetadataError, iceberg=source)
    for row_ids in [[10], [11, 12, 13]]:
        for response in responses:
            assert_refused(table, vlake.StaleMetadataError, iceberg=response)
        for row_id in row_ids:
            source.append(create_rows([row_id]))
        table.sync(iceberg=source)
        assert_equal_rows(table, source.scan().to_arrow())


def test_replacement_returns_to_an_abandoned_branch(lake, catalog, table):
    source = create_source(catalog, "items", create_rows([0]))
    old_location = source.metadata_location
    source.append(create_rows([1]))
    table.sync(iceberg=source)
    table.sync(iceberg=old_location, replace_source=True)
    source.append(create_rows([2]))
    replace_after_refusal(lake, table, vlake.StaleMetadataError, iceberg=source)
    source.append(create_rows([3]))
    table.sync(iceberg=source)
    assert_equal_rows(table, create_rows(range(4)))


def restore_source(catalog, location):
    catalog.drop_table("media.items")
    return catalog.register_table("media.items", location)


def append_rows(source, row_ids):
    """Commit each row separately."""
    for row_id in row_ids:
        source.append(create_rows([row_id]))


@pytest.mark.parametrize("properties", [{}, NO_OLD_FILES])
def test_other_branch_with_a_higher_sequence_number_needs_a_replacement(
    lake, catalog, table, properties
):
    source = create_source(catalog, "items", create_rows([0]), properties=dict(properties))
    fork_path = Path(source.metadata_location.removeprefix("file://"))
    fork_content = fork_path.read_bytes()
    append_rows(source, range(1, 5))
    abandoned_response = record_response(source)
    fork_path.write_bytes(fork_content)
    source = restore_source(catalog, fork_path.as_uri())
    append_rows(source, [10])
    table.sync(iceberg=source)
    assert_refused(table, vlake.StaleMetadataError, iceberg=abandoned_response)
    assert_equal_rows(table, create_rows([0, 10]))
    replace_after_refusal(lake, table, vlake.StaleMetadataError, iceberg=abandoned_response)
    assert_equal_rows(table, create_rows(range(5)))


@pytest.mark.parametrize("is_expired", [False, True])
def test_abandoned_branch_is_refused_without_its_old_metadata_files(catalog, table, is_expired):
    source = create_source(catalog, "items", create_rows([0]), properties=dict(NO_OLD_FILES))
    fork_path = Path(source.metadata_location.removeprefix("file://"))
    fork_content = fork_path.read_bytes()
    append_rows(source, [1])
    table.sync(iceberg=source)
    append_rows(source, range(2, 9))
    if is_expired:
        old_ids = [snapshot.snapshot_id for snapshot in source.snapshots()[:-1]]
        source.maintenance.expire_snapshots().by_ids(old_ids).commit()
    abandoned_response = record_response(source)
    fork_path.write_bytes(fork_content)
    source = restore_source(catalog, fork_path.as_uri())
    table.sync(iceberg=source, replace_source=True)
    # The second sync has no ancestry either, but its file has the synced snapshot.
    for row_ids in [[10], [11, 12, 13, 14], []]:
        assert_refused(table, vlake.StaleMetadataError, iceberg=abandoned_response)
        append_rows(source, row_ids)
        table.sync(iceberg=source)
        assert_equal_rows(table, source.scan().to_arrow())


def test_replacement_by_a_later_version_abandons_nothing(catalog, table):
    source = create_source(catalog, "items", create_rows([0]), properties=dict(NO_OLD_FILES))
    table.sync(iceberg=source)
    for row_ids, replace_source in [(range(1, 4), True), (range(4, 7), False)]:
        append_rows(source, row_ids)
        table.sync(iceberg=source, replace_source=replace_source)
    assert_equal_rows(table, create_rows(range(7)))


@pytest.mark.parametrize("properties", [{}, SHORT_LOG, SHORT_LOG | {"format-version": 1}])
@pytest.mark.parametrize("restored_version", ["synced", "later", "with_new_property"])
def test_stale_response_does_not_restore_commits_that_no_sync_has_seen(
    catalog, table, properties, restored_version
):
    source = create_source(catalog, "items", create_rows([0]), properties=dict(properties))
    table.sync(iceberg=source)
    append_rows(source, [1] if restored_version == "later" else [])
    restored_location, abandoned_responses = source.metadata_location, []
    for row_id in range(2, 5):
        append_rows(source, [row_id])
        abandoned_responses.append(record_response(source))
    source = restore_source(catalog, restored_location)
    if restored_version == "with_new_property":
        source.transaction().set_properties(owner="search").commit_transaction()
    table.sync(iceberg=source, replace_source=True)
    for row_ids in [[10], [11, 12, 13], []]:
        for response in abandoned_responses:
            assert_refused(table, vlake.StaleMetadataError, iceberg=response)
        assert_equal_rows(table, source.scan().to_arrow())
        append_rows(source, row_ids)
        table.sync(iceberg=source)


def test_commit_is_synced_after_a_response_that_lacked_it(catalog, table):
    """The node gets the requests and the files of the next test, and must accept the last one."""
    source = create_source(catalog, "items", create_rows([0]))
    lagging_response = record_response(source)
    table.sync(iceberg=source)
    append_rows(source, [1])
    table.sync(iceberg=lagging_response)
    table.sync(iceberg=source)
    assert_equal_rows(table, create_rows([0, 1]))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nothing has told the table of the restore"
)
def test_stale_response_does_not_restore_unseen_commits_without_a_replacement(catalog, table):
    source = create_source(catalog, "items", create_rows([0]))
    synced_location = source.metadata_location
    table.sync(iceberg=source)
    append_rows(source, [1])
    abandoned_response = record_response(source)
    table.sync(iceberg=restore_source(catalog, synced_location))
    with suppress(vlake.StaleMetadataError):
        table.sync(iceberg=abandoned_response)
    assert_equal_rows(table, create_rows([0]))


@pytest.mark.parametrize("client", ["command", "python"])
@pytest.mark.parametrize("commit_count", [1, 3])
def test_replacement_keeps_a_commit_after_the_response_of_the_catalog(
    lake, catalog, table, client, commit_count
):
    source = create_source(catalog, "items", create_rows([0]))
    restored_location = source.metadata_location
    append_rows(source, [1])
    table.sync(iceberg=source)
    abandoned_response = record_response(source)
    source, row_ids = restore_source(catalog, restored_location), list(range(2, 2 + commit_count))
    response = record_response(source)

    def load_table(*_):
        response.metadata_location = source.metadata_location
        append_rows(source, [row_ids.pop()] if row_ids else [])
        return response

    if client == "python":
        response.refresh = load_table
        table.sync(iceberg=response, replace_source=True)
    else:
        with serve_rest_catalog(Mock(load_table=load_table)) as url:
            arguments = ["--iceberg", f"{url}/tables/items", "--catalog-credential", "vlake:secret"]
            result = lake.run_command("sync", "items", *arguments, "--replace-source")
        assert result.returncode == 0, result.stderr
    append_rows(source, [10])
    table.sync(iceberg=source)
    assert_equal_rows(table, source.scan().to_arrow())
    assert_refused(table, vlake.StaleMetadataError, iceberg=abandoned_response)


def replace_during_commit(catalog, table, properties):
    """Replace the source while a commit has its file, and the catalog still names the parent."""
    source = create_source(catalog, "items", create_rows([0]), properties=dict(properties))
    table.sync(iceberg=(response := record_response(source)))
    append_rows(source, [1])
    for _ in range(2):
        table.sync(iceberg=response, replace_source=True)
    return source


@pytest.mark.parametrize("properties", [{}, SHORT_LOG, SHORT_LOG | {"format-version": 1}])
def test_child_of_a_commit_that_was_in_progress_at_a_replacement_is_synced(
    catalog, table, properties
):
    source = replace_during_commit(catalog, table, properties)
    earlier_response = record_response(source)
    for row_id in [2, 3]:
        append_rows(source, [row_id])
        table.sync(iceberg=source)
        assert_equal_rows(table, create_rows(range(row_id + 1)))
        assert_refused(table, vlake.StaleMetadataError, iceberg=earlier_response)


@pytest.mark.xfail(
    strict=True, raises=vlake.StaleMetadataError, reason="a rolled-back commit has the same file"
)
def test_commit_that_was_in_progress_at_a_replacement_is_synced(catalog, table):
    table.sync(iceberg=replace_during_commit(catalog, table, {}))
    assert_equal_rows(table, create_rows([0, 1]))


def test_numbered_files_are_ordered_without_a_metadata_log(catalog, table):
    source = create_source(catalog, "items", create_rows([0]), properties={"format-version": 1})

    def write_numbered_file(number):
        path = Path(source.metadata_location.removeprefix("file://"))
        metadata = json.loads(path.read_text()) | {"metadata-log": []}
        (numbered_path := path.with_name(f"v{number}.metadata.json")).write_text(
            json.dumps(metadata)
        )
        return numbered_path

    first_path = write_numbered_file(1)
    table.sync(iceberg=source.location())
    for number in [2, 3]:
        append_rows(source, [number])
        write_numbered_file(number)
        table.sync(iceberg=source.location())
        assert_equal_rows(table, source.scan().to_arrow())
    assert_refused(table, vlake.StaleMetadataError, iceberg=first_path)
    # A restored table has written the synced file's name again.
    for number in [3, 4]:
        append_rows(source, [10 + number])
        write_numbered_file(number)
    assert_refused(table, vlake.StaleMetadataError, iceberg=source.location())


def test_rollback_is_synced_after_its_metadata_files_are_deleted(catalog, table):
    source = create_source(catalog, "items", create_rows([0]), properties=dict(NO_OLD_FILES))
    snapshot_id = source.current_snapshot().snapshot_id
    append_rows(source, [1])
    table.sync(iceberg=source)
    stale_response = record_response(source)
    stale_path = Path(source.metadata_location.removeprefix("file://"))
    stale_content = stale_path.read_bytes()
    source.manage_snapshots().rollback_to_snapshot(snapshot_id).commit()
    for owner in ["a", "b"]:
        source.transaction().set_properties(owner=owner).commit_transaction()
    table.sync(iceberg=source)
    assert_equal_rows(table, create_rows([0]))
    stale_path.write_bytes(stale_content)
    assert_refused(table, vlake.StaleMetadataError, iceberg=stale_response)


@pytest.mark.xfail(
    strict=True, raises=vlake.StaleMetadataError, reason="no remaining file proves the order"
)
def test_rollback_is_synced_after_its_snapshot_and_metadata_files_are_deleted(catalog, table):
    source = create_source(catalog, "items", create_rows([0]), properties=dict(NO_OLD_FILES))
    snapshot_id = source.current_snapshot().snapshot_id
    append_rows(source, [1])
    table.sync(iceberg=source)
    synced_snapshot_id = source.current_snapshot().snapshot_id
    source.manage_snapshots().rollback_to_snapshot(snapshot_id).commit()
    source.maintenance.expire_snapshots().by_id(synced_snapshot_id).commit()
    for owner in ["a", "b"]:
        source.transaction().set_properties(owner=owner).commit_transaction()
    table.sync(iceberg=source)
    assert_equal_rows(table, create_rows([0]))


def test_sync_catches_up_with_a_cleaned_source_after_a_replacement(catalog, table):
    source = create_source(catalog, "items", create_rows([0]), properties=dict(NO_OLD_FILES))
    restored_location = source.metadata_location
    append_rows(source, [1])
    table.sync(iceberg=source)
    source = restore_source(catalog, restored_location)
    table.sync(iceberg=source, replace_source=True)
    append_rows(source, range(2, 8))
    old_ids = [snapshot.snapshot_id for snapshot in source.snapshots()[:-1]]
    source.maintenance.expire_snapshots().by_ids(old_ids).commit()
    table.sync(iceberg=source)
    assert_equal_rows(table, source.scan().to_arrow())
