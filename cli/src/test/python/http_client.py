"""A client of the HTTP API with only the standard library. It checks each JSON response against
the OpenAPI description that the broker serves."""

import json
import re
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterator
from typing import Any

JSON_TYPES: dict[str, Any] = {
    "array": list,
    "boolean": bool,
    "integer": int,
    "null": type(None),
    "number": (int, float),
    "object": dict,
    "string": str,
}


class ApiError(Exception):
    def __init__(self, status: int, body: Any) -> None:
        super().__init__(f"{status} {body['code']}: {body['message']}")
        self.body = body


class Client:
    def __init__(self, base_url: str) -> None:
        self.base_url = base_url
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with self.opener.open(base_url + "/v1/openapi.json") as response:
            self.description = json.load(response)

    def send_request(self, method: str, path: str, body: Any = None, **query: Any) -> Any:
        """Sends `body` as it is if it is bytes, and otherwise as JSON."""
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        request = urllib.request.Request(self.format_url(path, query), data, method=method)
        try:
            response = self.opener.open(request, timeout=60)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            result = json.load(response)
        self.check_response(method, path, response.status, result)
        if response.status >= 400:
            raise ApiError(response.status, result)
        return result

    def produce_records(self, topic: str, records: list[Any], **query: Any) -> Any:
        lines = "".join(json.dumps(record) + "\n" for record in records)
        return self.send_request("POST", f"/v1/topics/{topic}/records", lines.encode(), **query)

    def read_until_end(self, topic: str, **query: Any) -> tuple[list[Any], str]:
        """Returns the records, and the cursor after them."""
        records = []
        while True:
            page = self.send_request("GET", f"/v1/topics/{topic}/records", untilEnd=True, **query)
            records += page["records"]
            query["cursor"] = page["cursor"]
            if page["atEnd"]:
                return records, page["cursor"]

    def read_events(
        self, topic: str, last_event_id: str = "", **query: Any
    ) -> Iterator[dict[str, str]]:
        """Yields the fields of each complete server-sent event."""
        request = urllib.request.Request(
            self.format_url(f"/v1/topics/{topic}/events", query),
            headers={"Last-Event-ID": last_event_id} if last_event_id else {},
        )
        with self.opener.open(request, timeout=60) as response:
            fields: dict[str, str] = {}
            for line in response:
                if line == b"\n":
                    yield fields
                    fields = {}
                else:
                    name, _, value = line.decode().removesuffix("\n").partition(": ")
                    fields[name] = value

    def format_url(self, path: str, query: dict[str, Any]) -> str:
        return f"{self.base_url}{path}?{urllib.parse.urlencode(query)}"

    def check_response(self, method: str, path: str, status: int, body: Any) -> None:
        (operations,) = (
            operations
            for template, operations in self.description["paths"].items()
            if re.fullmatch(re.sub(r"\{\w+\}", "[^/]+", template), path)
        )
        responses = operations[method.lower()]["responses"]
        response = self.resolve_reference(responses["default" if status >= 400 else str(status)])
        schema = response["content"]["application/json"]["schema"]
        assert self.matches_schema(body, schema), f"{body} does not match {schema}"

    def matches_schema(self, value: Any, schema: Any) -> bool:
        schema = self.resolve_reference(schema)
        if "allOf" in schema:
            return all(self.matches_schema(value, part) for part in schema["allOf"])
        if "anyOf" in schema:
            return any(self.matches_schema(value, part) for part in schema["anyOf"])
        if "enum" in schema:
            return value in schema["enum"]
        if schema.keys() == {"description"}:
            return True
        type_names = schema["type"] if isinstance(schema["type"], list) else [schema["type"]]
        if not any(isinstance(value, JSON_TYPES[name]) for name in type_names):
            return False
        if isinstance(value, list):
            return all(self.matches_schema(item, schema["items"]) for item in value)
        if isinstance(value, dict):
            return set(schema.get("required", [])) <= value.keys() and all(
                self.matches_schema(value[name], field_schema)
                for name, field_schema in schema.get("properties", {}).items()
                if name in value
            )
        return True

    def resolve_reference(self, node: Any) -> Any:
        if "$ref" not in node:
            return node
        _, _, section, name = node["$ref"].split("/")
        return self.description["components"][section][name]
