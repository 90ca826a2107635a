"""The parameter types of prepared statements, over chains of swaps, endpoint moves and renamings (CON2, CON8)."""

import dataclasses
import random

from .clients_support import Database
from .harness import assert_equal, assert_true, define_case, run_query, run_statement, try_statement

FAST_STORAGE_FLAGS = ("--object-latency", "none")
# Each is the definition of the original type, that of a type which reuses its name, a value, and that value as text.
TYPE_KINDS = [
    ("DOMAIN {} AS numeric(12, 4)", "DOMAIN {} AS numeric(12, 2)", "1.23456", "1.2346"),
    ("DOMAIN {} AS numeric(12, 4)[]", "DOMAIN {} AS numeric(12, 2)[]", "{1.23456}", "{1.2346}"),
    ("TYPE {} AS (rate numeric(12, 4))", "TYPE {} AS (rate numeric(12, 2))", "(1.23456)", "(1.2346)"),
    ("TYPE {} AS ENUM ('1.234')", "DOMAIN {} AS numeric(12, 2)", "1.234", "1.234"),
    ("TYPE {} AS RANGE (subtype = numeric)", "TYPE {} AS RANGE (subtype = float4)", "[1.50,2)", "[1.50,2)"),
]
CHAIN = ["fork", "swap", "independent", "swap", "fork", "fork", "earlier", "swap", "independent", "earlier", "earlier"]


@dataclasses.dataclass
class Session:
    """A connection with one statement, whose parameter has a type of its own."""

    index: int
    connection: object
    must_succeed: bool = True
    # The name that the type had at the last success, if nothing can have changed it since.
    known_name: str | None = None

    def build_creation(self, kind_index, name):
        creation = "CREATE " + TYPE_KINDS[self.index % len(TYPE_KINDS)][kind_index].format(name)
        unique_name = f"ranges_{self.index}_{random.getrandbits(64)}"
        return creation.replace("(subtype", f"(multirange_type_name = {unique_name}, subtype")

    def use_statement(self, history):
        *_, value, expected_text = TYPE_KINDS[self.index % len(TYPE_KINDS)]
        result = try_statement(self.connection, f"EXECUTE convert_value('{value}')")
        is_refused = getattr(result, "sqlstate", None) == "42704" and not self.must_succeed
        assert_true(is_refused or result == [(expected_text,)], f"session {self.index}: {result=} after {history}")
        if not is_refused:
            query = "SELECT parameter_types[1]::text FROM pg_prepared_statements WHERE name = 'convert_value'"
            self.must_succeed, self.known_name = True, run_statement(self.connection, query)[0][0]


@define_case(timeout_seconds=240)
def check_prepared_parameter_keeps_type_over_chain_of_moves(context):
    """Trigger: swaps, and moves of `reads` to forks, to branches with a repeated migration and to earlier branches.

    Between them each session's type may be renamed and its name reused, and the session may stay idle. A use gives the
    original value. It may give 42704 only if the type is from another migration and has a name that the session has
    not seen. Control: the endpoint and its server stay.
    """
    generator = random.Random(1)
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/empty")
    sessions = [Session(index, context.open_connection(database.reads_uri)) for index in range(40)]
    branch, type_names = "main", {"main": [f"amount_{session.index}_0" for session in sessions]}

    def run_migration(branch):
        """The types come in a random order, so an OID belongs to another one on each branch."""
        statements = []
        for session in generator.sample(sessions, len(sessions)):
            name, first_name = type_names[branch][session.index], f"amount_{session.index}_0"
            statements += [session.build_creation(0, name)] + [session.build_creation(1, first_name)] * (
                name != first_name
            )
        run_query(cluster.get_uri(f"shop/{branch}"), ";".join(statements))

    run_migration(branch)
    for session, name in zip(sessions, type_names[branch], strict=True):
        run_statement(session.connection, f"PREPARE convert_value({name}) AS SELECT $1::text")
        session.known_name = name
    for step_index, step in enumerate(CHAIN, 1):
        statements = []
        for session in generator.sample(sessions, 8):
            name, new_name = type_names[branch][session.index], f"amount_{session.index}_{step_index}"
            statements += [f"ALTER TYPE {name} RENAME TO {new_name}"]
            statements += [session.build_creation(1, name)] * (generator.random() < 0.7)
            type_names[branch][session.index], session.known_name = new_name, None
        run_query(cluster.get_uri(f"shop/{branch}"), ";".join(statements))
        for session in generator.sample(sessions, 20):
            session.use_statement(CHAIN[: step_index - 1])
        if not context.should_inject_fault:
            continue
        if step == "swap":
            cluster.require_command("swap", f"shop/{branch}")
            continue
        previous = branch
        branch = generator.choice(sorted(set(type_names) - {branch})) if step == "earlier" else f"step-{step_index}"
        if step != "earlier":
            type_names[branch] = list(type_names[previous])
            cluster.require_command(
                "branch", "create", f"shop/{branch}", "--from", previous if step == "fork" else "empty"
            )
        if step == "independent":
            run_migration(branch)
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", branch)
        for session in sessions:
            session.must_succeed &= step == "fork" or session.known_name == type_names[branch][session.index]
    for session in sessions:
        session.use_statement(CHAIN)
    return f"{sum(session.must_succeed for session in sessions)} of {len(sessions)} statements work at the end"


@define_case(timeout_seconds=120)
def check_prepared_statement_without_its_type_fails_clearly_and_recovers(context):
    """Trigger: `reads` moves to a branch that lacks the parameters' types and has similar ones with their OIDs, and back.

    Control: it stays.
    """
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/earlier")
    cluster.require_command("swap", "shop")
    migration = "CREATE DOMAIN {} AS int CHECK (VALUE {} 0); CREATE TYPE {} AS ENUM ({})"
    run_query(database.writes_uri, migration.format("credit", ">", "priority", "'low', 'high'"))
    run_query(cluster.get_uri("shop/earlier"), migration.format("debit", "<", "rank", "'high', 'low'"))
    connection = context.open_connection(database.reads_uri)
    connection.execute("PREPARE add_credit(credit) AS SELECT $1 + 0; PREPARE is_high(priority) AS SELECT $1 > 'low'")

    def list_results():
        results = [try_statement(connection, f"EXECUTE {call}") for call in ("add_credit(-1)", "is_high('high')")]
        return [getattr(result, "sqlstate", result) for result in results]

    if context.should_inject_fault:
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "earlier")
        assert_equal("results without the types", list_results(), ["42704", "42704"])
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "main")
    assert_equal("results with the types", list_results(), ["23514", [(True,)]])
