from kestrel.serving.table import Table


def test_no_two_columns_differ_only_by_case() -> None:
    columns = [*Table(("Version", "country", "Country")).columns]
    assert columns[:4] == ["advertiser", "key_Version", "country", "key_Country"]
    assert len({name.lower() for name in columns}) == len(columns)
