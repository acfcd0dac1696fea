"""Files that earlier releases wrote. Beside each keyring, released_files/ has that release's `keys show`."""

import json
import pathlib
import shutil

import pytest

from support.processes import run_syntick
from support.waiting import wait_until

RELEASED_DIRECTORY = pathlib.Path(__file__).with_name("released_files")
KEYRING_PATHS = sorted(RELEASED_DIRECTORY.glob("*/*.toml"))
NEXT_STEPS = {"init": "stage", "stage": "activate", "activate": "retire", "retire": "purge"}


def copy_keyring(path, directory):
    copy_path = pathlib.Path(shutil.copy(path, directory))
    copy_path.chmod(0o600)
    return copy_path


def show_keyring(path):
    return json.loads(run_syntick("keys", "show", "--json", "--keyring", path).stdout)


@pytest.mark.parametrize("path", KEYRING_PATHS, ids=lambda path: f"{path.parent.name}-{path.stem}")
def test_keyring_opens_whole_and_its_rotation_continues(tmp_path, path):
    copy_path = copy_keyring(path, tmp_path)
    expected, shown = json.loads(path.with_suffix(".json").read_text()), show_keyring(copy_path)
    for expected_key, key in zip(expected.pop("keys"), shown["keys"], strict=True):
        assert expected_key.items() <= key.items()
    assert expected.items() <= shown.items()

    run_syntick("keys", NEXT_STEPS[path.stem], "--keyring", copy_path, "--no-inventory")
    assert show_keyring(copy_path)["generation"] == expected["generation"] + 1


def test_record_refuses_an_earlier_keyring(tmp_path, nodes):
    directory = RELEASED_DIRECTORY / "0.3.0"
    shutil.copy(directory / "filter-keys.json", tmp_path)
    keyring_path = copy_keyring(directory / "init.toml", tmp_path)
    node = nodes.start_filter(keyring=keyring_path, environment={"STATE_DIRECTORY": tmp_path},
                              wait_for_ready=False)
    wait_until(lambda: "generation" in node.get_status()["keyring"]["read_error"], "the refusal")
    assert not node.is_ready()
    copy_keyring(directory / "retire.toml", tmp_path).replace(keyring_path)
    node.wait_until_ready()
