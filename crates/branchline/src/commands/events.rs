//! `branchline events`.

use std::io::{ErrorKind, Write};
use std::time::Duration;

use branchline_controller::api::{Event, EventQuery};
use branchline_types::{Error, Result, Timestamp};
use reqwest::Method;

use super::Session;
use crate::output::Output;
use crate::values::{parse_name, parse_time};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct EventsArguments {
    #[arg(value_parser = parse_name)]
    database: Option<String>,
    /// Omit the events before this time, such as '2h ago'
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<Timestamp>,
    /// Keep printing new events
    #[arg(long, short)]
    follow: bool,
}

fn format_event(Event { time, database, branch, kind, description, cause, .. }: &Event) -> String {
    let kind = format!("{kind:?}").to_lowercase();
    format!("{time}  {kind:8}  {database}/{branch}: {description}. Cause: {cause}\n")
}

impl EventsArguments {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let is_json = session.output == Output::Json;
        if self.follow && is_json {
            return Err(Error::invalid_input("--json prints one value, so it cannot be used with --follow"));
        }
        let client = session.location.create_api_client()?;
        let mut query = EventQuery { database: self.database, since: self.since, after: None };
        loop {
            let events: Vec<Event> =
                client.send_request(Method::GET, &["events"], |request| request.query(&query)).await?;
            let text: String = events.iter().map(format_event).collect();
            if is_json {
                return session.output.print_result(&events, |_| text);
            }
            query.after = events.iter().map(|event| event.sequence_number).max().or(query.after).or(Some(0));
            match std::io::stdout().write_all(text.as_bytes()) {
                Ok(()) if self.follow => tokio::time::sleep(POLL_INTERVAL).await,
                Err(error) if error.kind() != ErrorKind::BrokenPipe => return Err(error.into()),
                _ => return Ok(()),
            }
        }
    }
}
