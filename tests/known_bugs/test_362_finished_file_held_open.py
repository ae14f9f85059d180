"""A finished file that the import's caller still holds open, as `NamedTemporaryFile` does, loses its last row."""

from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_growing_file import log  # noqa: F401


@known_bug("a caller that has the file open is taken for its writer")
def test_its_last_row_counts(log, shared_cluster, tmp_path):  # noqa: F811
    with log[0].open("a") as file:
        file.write("-sale")
        file.flush()
        result = shared_cluster.cli("import", log[0], "--rejects", tmp_path / "rejects")
    require(result.returncode == 0, result.stderr)
