//! Results go to standard output, as text or JSON. Progress goes to standard error, and only if that is a terminal.

use std::io::{ErrorKind, Write};
use std::time::Duration;

use branchline_types::{Error, Result};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

const PROGRESS_TICK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Output {
    Text,
    Json,
}

impl Output {
    pub fn print_result<T: Serialize>(self, result: &T, format_text: impl FnOnce(&T) -> String) -> Result<()> {
        match self {
            Self::Text => print_line(&format_text(result)),
            Self::Json => print_line(&serde_json::to_string_pretty(result).map_err(Error::internal)?),
        }
    }

    /// Prints a line that precedes the result. With JSON it goes to standard error.
    pub fn print_note(self, line: &str) {
        match self {
            Self::Text => drop(print_line(line)),
            Self::Json => drop(writeln!(std::io::stderr(), "{line}")),
        }
    }
}

fn print_line(line: &str) -> Result<()> {
    match writeln!(std::io::stdout(), "{line}") {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Shows `message` and the elapsed time until the result is dropped.
pub fn start_spinner(message: impl Into<String>) -> ProgressBar {
    start_progress(ProgressBar::new_spinner(), "{spinner} {msg} ({elapsed})", message.into())
}

pub async fn show_spinner<T>(message: String, operation: impl Future<Output = T>) -> T {
    let _spinner = start_spinner(message);
    operation.await
}

/// Shows `message` and the fraction of `total` that is complete until the result is dropped.
pub fn start_progress_bar(message: impl Into<String>, total: u64) -> ProgressBar {
    start_progress(ProgressBar::new(total), "{bar:30} {percent:>3}% {wide_msg} ({elapsed})", message.into())
}

fn start_progress(progress: ProgressBar, template: &str, message: String) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let progress = progress.with_style(style).with_message(message).with_finish(ProgressFinish::AndClear);
    progress.enable_steady_tick(PROGRESS_TICK_INTERVAL);
    progress
}

pub fn format_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    align_columns(std::iter::once(header.map(str::to_owned)).chain(rows).collect())
}

/// Formats one `name: value` line for each field.
pub fn format_fields<'a>(fields: impl IntoIterator<Item = (&'a str, String)>) -> String {
    align_columns(fields.into_iter().map(|(name, value)| [format!("{name}:"), value]).collect())
}

fn align_columns<const N: usize>(rows: Vec<[String; N]>) -> String {
    let widths: [usize; N] =
        std::array::from_fn(|index| rows.iter().map(|row| row[index].chars().count()).max().unwrap_or(0));
    let format_row = |row: &[String; N]| {
        let line: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        line.trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

/// Returns `-` for an absent value.
pub fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

/// Returns `-` for an empty list.
pub fn format_list(items: impl IntoIterator<Item = impl ToString>) -> String {
    let items: Vec<String> = items.into_iter().map(|item| item.to_string()).collect();
    format_optional((!items.is_empty()).then(|| items.join(", ")))
}
