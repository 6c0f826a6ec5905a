"""Prints a loopback port, and passes its requests to the host in the first argument, until it is killed."""

import sys
from http.server import BaseHTTPRequestHandler, HTTPServer

import urllib3


class Proxy(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        response = urllib3.request(self.command, f"http://{sys.argv[1]}{self.path}", headers=dict(self.headers))
        self.send_response(response.status)
        for name, value in (dict(response.headers) | {"Connection": "close"}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(response.data)

    def do_HEAD(self) -> None:
        self.do_GET()


if __name__ == "__main__":
    server = HTTPServer(("127.0.0.1", 0), Proxy)
    print(server.server_port, flush=True)
    server.serve_forever()
