"""A stand-in for a schema registry, with the two routes of Confluent's API that readers use."""

import http.server
import json
import threading


class Registry(http.server.ThreadingHTTPServer):
    """Serves `schemas` by path. It wants this `authorization` header, and answers 503 while `is_down`."""

    def __init__(self, schemas: dict[str, object], authorization: str | None = None, tls=None) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.schemas, self.authorization, self.is_down, self.asked = schemas, authorization, False, []
        self.url = f"{'https' if tls else 'http'}://127.0.0.1:{self.server_port}"
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True)
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        registry = self.server
        status = 503 if registry.is_down else 200 if self.path in registry.schemas else 404
        if self.headers["Authorization"] != registry.authorization:
            status = 401
        registry.asked.append((self.path, status))
        body = json.dumps(registry.schemas[self.path] if status == 200 else {"error_code": status}).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def record(name: str, /, **fields: object) -> dict[str, object]:
    """The schema of an Avro record."""
    return {"type": "record", "name": name, "fields": [{"name": it, "type": fields[it]} for it in fields]}
