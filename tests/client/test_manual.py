import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

MANUAL = Path(__file__).parents[2] / "docs" / "client.md"
EXAMPLES = re.findall(r"```python\n(.*?)```", MANUAL.read_text("utf-8"), re.DOTALL)


@pytest.mark.parametrize("example", EXAMPLES, ids=range(len(EXAMPLES)))
def test_the_manuals_examples_run(example, shared_cluster, tmp_path):
    access = {"KESTREL_URL": ",".join(shared_cluster.gateways), "KESTREL_TOKEN": shared_cluster.admin_token}
    subprocess.run([sys.executable, "-W", "error", "-c", example], env=os.environ | access, cwd=tmp_path, check=True)
