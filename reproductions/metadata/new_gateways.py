"""A gateway with an empty data directory, which needs no access to the object store."""

import re

from reproductions.harness import FIRST_PROXY_PORT, assert_equal, define_case, require_equal, wait_until
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.nodes import replace_configuration, start_extra_node, start_second_cluster

ETCD_SECTION_PATTERN = re.compile(r"(?ms)^\[etcd\].*?(?=^\[)")


def start_new_gateway(context, cluster, configuration):
    """Return the gateway's exit code, and whether it has registered in `cluster`."""
    path = cluster.directory / "new-gateway.toml"
    path.write_text(configuration)
    process = start_extra_node(context, cluster, "gateway", "new-gateway", FIRST_PROXY_PORT, "new-gateway", path)

    def is_registered():
        return "new-gateway" in cluster.get_registered_nodes()

    wait_until(lambda: process.poll() is not None or is_registered(), 60)
    return process.poll(), is_registered()


@define_case(timeout_seconds=200)
def check_new_gateway_refuses_etcd_of_other_cluster(context):
    """Trigger: its file is that of a second cluster, except for [etcd]. Control: it has the first cluster's file."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    configuration = cluster.configuration_path.read_text()
    if context.should_inject_fault:
        section = ETCD_SECTION_PATTERN.search(configuration)[0]
        other_configuration = start_second_cluster(context).configuration_path.read_text()
        configuration, match_count = ETCD_SECTION_PATTERN.subn(lambda _match: section, other_configuration)
        require_equal("[etcd] sections", match_count, 1)
    expected = (3, False) if context.should_inject_fault else (None, True)
    assert_equal("exit code and registration", start_new_gateway(context, cluster, configuration), expected)


@define_case(timeout_seconds=150)
def check_new_gateway_needs_no_object_store(context):
    """Trigger: the object store refuses the gateway's key. Control: it accepts the key."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    prefix = "unknown-" if context.should_inject_fault else ""
    configuration = replace_configuration(cluster, 'key_id = "', f'key_id = "{prefix}')
    assert_equal("exit code and registration", start_new_gateway(context, cluster, configuration), (None, True))
