"""Reads each of its own commits through a second connection until told to stop, and prints their count."""

import itertools
import os

import psycopg

with (
    psycopg.connect(os.environ["WRITER_URI"], autocommit=True) as writer,
    psycopg.connect(os.environ["DATABASE_URI"]) as reader,
):
    reader.execute("SET app.driver = 'psycopg'")
    reader.commit()
    for number in itertools.count(1):
        writer.execute("UPDATE control SET number = %s", [number])
        *values, server, should_stop = reader.execute("TABLE observation").fetchone()
        reader.commit()
        assert values == [number, "psycopg"], f"values={values} number={number}"
        writer.execute("INSERT INTO reads VALUES (%s)", [server])
        if should_stop:
            print(number)
            break
