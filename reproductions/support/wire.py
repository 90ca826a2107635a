"""A client of PostgreSQL's wire protocol."""

import base64
import contextlib
import hashlib
import hmac
import secrets
import socket
import ssl
import struct

from psycopg.conninfo import conninfo_to_dict

from reproductions.harness import require_condition

CANCEL_REQUEST_CODE = 80877102
SSL_REQUEST_CODE = 80877103


def encode_text(value):
    return (value if isinstance(value, bytes) else value.encode()) + b"\0"


def encode_message(tag, body=b""):
    return tag + struct.pack("!i", len(body) + 4) + body


def encode_query(text):
    return encode_message(b"Q", encode_text(text))


def encode_parse(text, name="", type_oids=()):
    types = struct.pack(f"!h{len(type_oids)}I", len(type_oids), *type_oids)
    return encode_message(b"P", encode_text(name) + encode_text(text) + types)


def encode_bind(statement="", portal="", parameters=()):
    values = b"".join(struct.pack("!i", len(value)) + value for value in parameters)
    counts = struct.pack("!hh", 0, len(parameters))
    return encode_message(b"B", encode_text(portal) + encode_text(statement) + counts + values + b"\0\0")


def encode_execute(portal="", max_row_count=0):
    return encode_message(b"E", encode_text(portal) + struct.pack("!i", max_row_count))


def encode_describe(name="", kind=b"S"):
    return encode_message(b"D", kind + encode_text(name))


def encode_close(name="", kind=b"S"):
    return encode_message(b"C", kind + encode_text(name))


def encode_statement(text, name=""):
    """Return Parse, Bind and Execute, without Sync."""
    return encode_parse(text, name) + encode_bind(name) + encode_execute()


SYNC, FLUSH, COPY_DONE = encode_message(b"S"), encode_message(b"H"), encode_message(b"c")


def decode_row(body):
    values, offset = [], 2
    for _ in range(struct.unpack_from("!h", body)[0]):
        (length,) = struct.unpack_from("!i", body, offset)
        values.append(None if length < 0 else body[offset + 4 : offset + 4 + length].decode(errors="backslashreplace"))
        offset += 4 + max(length, 0)
    return "|".join(map(str, values))


def list_errors(responses):
    return [response for response in responses if response.startswith(("E:", "FATAL:", "closed", "timeout"))]


class WireClient:
    """Responses are short strings, such as 'D:1|a', 'C:SELECT 1', 'E:42P01', 'A:channel:payload' and 'Z:I'."""

    def __init__(self, uri, timeout_seconds=20, minor_version=0, uses_tls=False, **startup_parameters):
        options = conninfo_to_dict(uri)
        self.address = (options["host"].split(",")[0], int(options["port"].split(",")[0]))
        self.socket = socket.create_connection(self.address, timeout_seconds)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if uses_tls:
            self.socket.sendall(encode_message(b"", struct.pack("!i", SSL_REQUEST_CODE)))
            require_condition(self.socket.recv(1) == b"S", "the server offers no TLS")
            tls_context = ssl.create_default_context()
            tls_context.check_hostname, tls_context.verify_mode = False, ssl.CERT_NONE
            self.socket = tls_context.wrap_socket(self.socket)
        self.buffer, self.parameters, self.cancel_key, self.last_error = bytearray(), {}, b"", ""
        fields = {"user": options["user"], "database": options["dbname"], "options": options.get("options", "")}
        pairs = b"".join(
            encode_text(name) + encode_text(value) for name, value in (fields | startup_parameters).items()
        )
        self.socket.sendall(encode_message(b"", struct.pack("!hh", 3, minor_version) + pairs + b"\0"))
        self.authenticate_role(options.get("password", ""))
        responses = self.receive_responses()
        require_condition(responses[-1] == "Z:I", f"the login failed: {responses} {self.last_error}")

    def close(self):
        self.socket.close()

    def authenticate_role(self, password):
        tag, body = self.receive_message()
        require_condition(tag == b"R", f"the login failed: {body!r}")
        if body[:4] == bytes(4):
            return
        client_first = b"n=,r=" + secrets.token_hex(9).encode()
        initial = b"SCRAM-SHA-256\0" + struct.pack("!i", len(client_first) + 3) + b"n,," + client_first
        self.socket.sendall(encode_message(b"p", initial))
        server_first = self.receive_message()[1][4:]
        fields = dict(field.split(b"=", 1) for field in server_first.split(b","))
        salted = hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(fields[b"s"]), int(fields[b"i"]))
        client_key, client_final = hmac.digest(salted, b"Client Key", "sha256"), b"c=biws,r=" + fields[b"r"]
        transcript = b",".join([client_first, server_first, client_final])
        signature = hmac.digest(hashlib.sha256(client_key).digest(), transcript, "sha256")
        proof = base64.b64encode(bytes(left ^ right for left, right in zip(client_key, signature, strict=True)))
        self.socket.sendall(encode_message(b"p", client_final + b",p=" + proof))

    def receive_message(self):
        while len(self.buffer) < 5 or len(self.buffer) < 1 + struct.unpack_from("!i", self.buffer, 1)[0]:
            if not (data := self.socket.recv(1 << 20)):
                raise ConnectionResetError
            self.buffer += data
        size = 1 + struct.unpack_from("!i", self.buffer, 1)[0]
        message = bytes(self.buffer[:1]), bytes(self.buffer[5:size])
        del self.buffer[:size]
        return message

    def format_response(self, tag, body):
        """Return None for a message that no case compares."""
        strings = [part.decode(errors="backslashreplace") for part in body[4 * (tag == b"A") :].split(b"\0")]
        if tag == b"S":
            self.parameters[strings[0]] = strings[1]
        elif tag == b"K":
            self.cancel_key = body
        elif tag == b"E":
            fields = {field[0]: field[1:] for field in strings if field}
            self.last_error = fields["M"]
            return f"{'E' if fields['V'] == 'ERROR' else 'FATAL'}:{fields['C']}"
        elif tag == b"D":
            return f"D:{decode_row(body)}"
        elif tag == b"A":
            return f"A:{strings[0]}:{strings[1]}"
        elif tag in b"CZd":
            return f"{tag.decode()}:{strings[0]}"
        elif tag not in b"RNT":
            return tag.decode()
        return None

    def receive_responses(self, final_tags=b"Z", final_count=1):
        """Read until final_count messages have one of final_tags. The last element can be 'closed' or 'timeout'."""
        responses = []
        try:
            while final_count:
                tag, body = self.receive_message()
                responses += filter(None, [self.format_response(tag, body)])
                final_count -= tag in final_tags
        except TimeoutError:
            responses.append("timeout")
        except OSError:
            responses.append("closed")
        return responses

    def send_messages(self, messages):
        with contextlib.suppress(ConnectionError):
            self.socket.sendall(messages)

    def exchange_messages(self, messages, final_tags=b"Z", final_count=1):
        self.send_messages(messages)
        return self.receive_responses(final_tags, final_count)

    def run_query(self, text):
        return self.exchange_messages(encode_query(text))

    def require_query(self, *texts):
        for text in texts:
            responses = self.run_query(text)
            require_condition(not list_errors(responses), f"query={text!r}: {responses} {self.last_error}")

    def send_cancel(self):
        with socket.create_connection(self.address, 10) as cancel_socket:
            cancel_socket.sendall(encode_message(b"", struct.pack("!i", CANCEL_REQUEST_CODE) + self.cancel_key))
            cancel_socket.recv(1)


def list_rows(responses):
    return [response[2:] for response in responses if response.startswith("D:")]


def open_wire_client(context, uri, **options):
    return context.enter_context(contextlib.closing(WireClient(uri, **options)))
