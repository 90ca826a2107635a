//! `branchline verify`.

use branchline_controller::api::{Damage, DamageKind, Verification, VerifyDatabase};
use branchline_types::{Lsn, Result, Timestamp};
use reqwest::Method;

use super::Session;
use crate::output::{format_fields, format_list, show_spinner};
use crate::values::{format_size, parse_name};

#[derive(clap::Args)]
pub struct VerifyArguments {
    #[arg(value_parser = parse_name)]
    database: String,
    /// Restore damaged objects from caches and earlier versions, or rebuild them from WAL
    #[arg(long)]
    repair: bool,
}

impl VerifyArguments {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let client = session.location.create_api_client()?;
        let (path, request) = (["databases", &self.database, "verify"], VerifyDatabase { repair: self.repair });
        let verification: Verification =
            show_spinner(format!("Verifying {}", self.database), client.send_body(Method::POST, &path, &request))
                .await?;
        session.output.print_result(&verification, format_verification)?;
        if verification.damages.iter().any(|damage| !damage.repaired) {
            // An error would print a second JSON value.
            std::process::exit(1);
        }
        Ok(())
    }
}

fn format_verification(verification: &Verification) -> String {
    let versions = match verification.bucket_keeps_versions {
        true => "kept",
        false => "NOT KEPT, so lost WAL, imported data and data from before the retention cannot be restored",
    };
    let summary = format_fields([
        ("Layers", format_size(verification.layer_bytes)),
        ("Archived WAL", format_size(verification.archive_bytes)),
        ("Object versions", versions.to_owned()),
        ("Damaged objects", verification.damages.len().to_string()),
    ]);
    Vec::from_iter([summary].into_iter().chain(verification.damages.iter().map(format_damage))).join("\n\n")
}

fn format_damage(damage: &Damage) -> String {
    let format_position =
        |time: Option<Timestamp>, lsn: Lsn| time.map_or(format!("LSN {lsn}"), |time| time.to_string());
    let (start, end) =
        (format_position(damage.start_time, damage.start_lsn), format_position(damage.end_time, damage.end_lsn));
    let tables = damage.tables.as_ref().map_or("unknown tables".to_owned(), format_list);
    let period = format!("from {start} to {end}");
    let (changes, effect) = match damage.kind {
        DamageKind::Archive => (period, "restores to those times".to_owned()),
        DamageKind::Layer => (period, format!("reads at those times or later, of: {tables}")),
        DamageKind::Copy => ("none".to_owned(), "only redundancy".to_owned()),
    };
    format_fields([
        ("Damage", damage.message.clone()),
        ("Branch", damage.branch.clone()),
        ("Changes", changes),
        ("Affects", effect),
        ("Repaired", if damage.repaired { "yes" } else { "no" }.to_owned()),
    ])
}
