"""The repeat of a committed write gets its first answer, whatever the table has become since."""

import pytest

import vlake


def test_repeat_of_an_update_precedes_the_check_of_its_values(create_table):
    table = create_table(1)
    table.append([{"id": 1, "vector": [1.0]}, {"id": 2, "vector": [2.0]}])
    rows = [{"id": 1, "label": "unknown"}]
    first = table.update(rows, idempotency_key="first")
    table.delete([1])
    table.purge()
    table.set_attributes(["label"], {"label": "integer"})

    assert table.update(rows, idempotency_key="first") == first
    with pytest.raises(vlake.InvalidArgumentError, match="label"):
        table.update(rows, idempotency_key="second")
