"""Inserts numbered rows on one psycopg connection until told to stop, and prints their count."""

import itertools
import os

import psycopg

with psycopg.connect(os.environ["DATABASE_URI"]) as connection:
    connection.execute("SET app.driver = 'psycopg'; SET ROLE writer")
    connection.commit()
    for number in itertools.count(1):
        # psycopg prepares a statement from its fifth execution on.
        with connection.pipeline():
            connection.execute("INSERT INTO rows (number) VALUES (%s)", [number])
            stop_cursor = connection.execute("SELECT should_stop FROM control")
            connection.commit()
        if stop_cursor.fetchone() == (True,):
            print(number)
            break
