//! Tests of redo on the WAL of stock PostgreSQL.

mod external;
mod fuzz;
mod images;
mod recording;
mod routing;
mod standby;
