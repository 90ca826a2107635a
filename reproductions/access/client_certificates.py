"""Channel binding works with each certificate of a gateway with which it works on stock PostgreSQL."""

import shutil

from psycopg.conninfo import make_conninfo

from reproductions.harness import assert_equal, define_case, require_equal, try_query
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.stock import StockServer, create_shared_directory, require_program


@define_case(timeout_seconds=90)
def check_channel_binding_works_with_rsa_pss_certificate(context):
    """Trigger: the certificate has an RSASSA-PSS signature. Control: it has a PKCS #1 v1.5 signature."""
    directory = create_shared_directory(context)
    certificate_path, key_path = directory / "server.crt", directory / "server.key"
    padding_mode = "pss" if context.should_inject_fault else "pkcs1"
    flags = ("-x509", "-nodes", "-config", "/dev/null", "-subj", "/CN=gateway", "-newkey", "rsa:2048", "-sha256")
    paths = ("-keyout", key_path, "-out", certificate_path)
    require_program("openssl", "req", *flags, "-sigopt", f"rsa_padding_mode:{padding_mode}", *paths)
    options = {"sslmode": "require", "channel_binding": "require"}
    stock = StockServer(context).create_data_directory()
    stock.start_server(ssl="on", ssl_cert_file=certificate_path, ssl_key_file=key_path)
    require_equal("result on stock PostgreSQL", try_query(make_conninfo(stock.uri, **options), "SELECT 1"), [(1,)])

    settings = {
        "gateway.client_tls_certificate_file": certificate_path,
        "gateway.client_tls_key_file": shutil.copy(key_path, directory / "gateway.key"),
    }
    uri = context.start_cluster(*CLUSTER_FLAGS, settings=settings).create_database("shop")
    assert_equal("result", try_query(make_conninfo(uri, **options), "SELECT 1"), [(1,)])
