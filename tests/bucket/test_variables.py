"""A slip in the bucket's settings is refused at the start, by name, and never ends a running node."""

import secrets

import pytest

from kestrel.cli.main import main
from kestrel.errors import Invalid
from kestrel.storage.bucket import Bucket, BucketTrouble, check_client
from kestrel.storage.bucket_variables import check_variables

NOWHERE = "http://127.0.0.1:1"
SOUND = {
    "AWS_ACCESS_KEY_ID": "dummy",
    "AWS_SECRET_ACCESS_KEY": "dummy",
    "AWS_ENDPOINT_URL": NOWHERE,
    "AWS_METADATA_ENDPOINT": NOWHERE,
    "AWS_EC2_METADATA_DISABLED": "true",
}
NO_URLS = ["", "127.0.0.1:1", f'"{NOWHERE}"', f"{NOWHERE}\r", f"{NOWHERE}00000", f"{NOWHERE}#a", f"{NOWHERE}/a b"]


@pytest.fixture
def url(monkeypatch):
    """Of a bucket that has no client yet."""
    for name, value in SOUND.items():
        monkeypatch.setenv(name, value)
    return f"s3://bucket/{secrets.token_hex(8)}"


@pytest.mark.parametrize(
    ("name", "value"),
    [
        *((name, value) for name in ("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3") for value in NO_URLS),
        *(("AWS_ACCESS_KEY_ID", value) for value in ("", "hunter2\n", "\ufeffhunter2", "hunter2\udcff")),
        ("AWS_SECRET_ACCESS_KEY", "hunter2 "),
        ("AWS_SESSION_TOKEN", "hunter2\r\nhunter2"),
        ("AWS_REGION", "'eu-west-1'"),
        ("AWS_EC2_METADATA_DISABLED", "true\r"),
    ],
)
def test_a_slip_is_named_and_its_value_is_not_shown(name, value):
    with pytest.raises(Invalid, match=f"{name} ") as raised:
        check_variables(SOUND | {name: value})
    assert "hunter2" not in str(raised.value)


@pytest.mark.parametrize("endpoint", ["HTTP://minio_1:9000/", "https://[::1]:9000", "https://objects.example/s3"])
def test_what_the_client_can_use_is_taken(endpoint):
    odd = {"AWS_SESSION_TOKEN": "", "AWS_REGION": "", "AWS_SECRET_ACCESS_KEY": "pass phrase+/é", "AWS_PAGER": " "}
    check_variables(variables := SOUND | odd | {"AWS_ENDPOINT_URL": endpoint})
    del variables["AWS_SECRET_ACCESS_KEY"]
    with pytest.raises(Invalid, match="set both"):
        check_variables(variables)


@pytest.mark.parametrize("name", ["AWS_SKIP_SIGNATURE", "AWS_SERVER_SIDE_ENCRYPTION", "AWS_CA_BUNDLE"])
def test_so_is_a_value_that_the_client_itself_refuses(url, monkeypatch, name):
    monkeypatch.setenv(name, "perhaps")
    with pytest.raises(Invalid, match=name):
        check_client(url)


@pytest.mark.parametrize("command", ["up", "node", "machine", "restore"])
def test_commands_refuse_before_they_start_anything(url, monkeypatch, tmp_path, capsys, command):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "dummy\n")
    (tmp_path / "secret").write_text("s" * 32)
    (tmp_path / "m.toml").write_text(f'etcd = ["{NOWHERE}"]\nsecret_file = "secret"\ndir = "d"\narchive = "{url}"\n')
    words = {
        "up": f"--dir d --archive {url}",
        "node": f"--name n --dir d --secret-file secret --sqlite meta --archive {url}",
        "machine": "m.toml --check",
        "restore": f"{url} --check",
    }
    assert main([command, *words[command].split()]) == 1
    assert "AWS_ACCESS_KEY_ID has a line end" in capsys.readouterr().err


def test_a_cluster_cannot_have_moved_from_its_own_bucket(url, tmp_path, capsys):
    assert main(["up", "--dir", str(tmp_path), "--archive", url, "--moved-from", f"{url}/"]) == 1
    assert "--moved-from needs another" in capsys.readouterr().err


async def test_a_panic_of_the_client_is_an_outage_of_the_bucket(url, monkeypatch):
    """Keys can also come from a file or a service, which no check at the start sees."""
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "dummy\n")
    for request in lambda: Bucket(url).get("a"), lambda: Bucket(url).set("a", b""), Bucket(url).listing:
        with pytest.raises(BucketTrouble, match=r"check the AWS_\* variables"):
            await request()
