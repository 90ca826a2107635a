"""Runs the query in argument 2 with the library named in argument 1, and prints the result."""

import asyncio
import os
import sys

import asyncpg
import dj_database_url
import django.conf
import django.db
import psycopg
import sqlalchemy


async def query_with_asyncpg(uri, query):
    connection = await asyncpg.connect(uri)
    try:
        return await connection.fetchval(query)
    finally:
        await connection.close()


def run_query(uri, library, query):
    match library:
        case "asyncpg":
            return asyncio.run(query_with_asyncpg(uri, query))
        case "django":
            databases = {"default": dj_database_url.parse(uri)}
            django.conf.settings.configure(DATABASES=databases)
            with django.db.connection.cursor() as cursor:
                return cursor.execute(query).fetchone()[0]
        case "libpq":
            with psycopg.connect(uri) as connection:
                return connection.execute(query).fetchone()[0]
        case "sqlalchemy":
            with sqlalchemy.create_engine(uri).connect() as connection:
                return connection.exec_driver_sql(query).scalar()
    raise ValueError(f"unknown library {library!r}")


print(run_query(os.environ["DATABASE_URI"], sys.argv[1], sys.argv[2]))
