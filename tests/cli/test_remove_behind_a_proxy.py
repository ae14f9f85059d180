"""`cluster remove` takes a 404 for a removal only if the node is gone."""

import os
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from tests.cluster import KESTREL


def test_a_proxys_404_is_no_removal(start_cluster):
    cluster = start_cluster("--partitions", "1")

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            reply = cluster.request(self.command, self.path)
            self.send_response(reply.status)
            self.send_header("Content-Type", reply.headers["Content-Type"])
            self.send_header("Content-Length", str(len(reply.body)))
            self.end_headers()
            self.wfile.write(reply.body)

        def do_DELETE(self):
            self.send_error(404)

    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        env = os.environ | {
            "KESTREL_URL": f"http://127.0.0.1:{proxy.server_port}",
            "KESTREL_TOKEN": cluster.admin_token,
        }
        result = subprocess.run([*KESTREL, "cluster", "remove", "n1"], env=env, capture_output=True, text=True)
        proxy.shutdown()
    assert "n1" in [node["name"] for node in cluster.status()["nodes"]]
    assert result.returncode != 0, result.stdout
