//! `branchline swap --dry-run`.

use branchline_controller::api::{Server, SwapCompute, SwapPreview};
use branchline_types::{ErrorKind, Result, ResultExt};
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Method;

use super::fleet::get_branch_name;
use crate::api_client::ApiClient;
use crate::commands::Session;
use crate::output::show_spinner;
use crate::values::BranchName;

const MAX_CONCURRENT_PREVIEWS: usize = 16;

async fn fetch_preview(client: &ApiClient, name: &BranchName, request: &SwapCompute) -> Result<SwapPreview> {
    client.send_body(Method::POST, &name.build_path(&["swap-preview"]), request).await
}

/// Returns a line break and a line for each finding.
fn format_findings(preview: &SwapPreview, is_forced: bool) -> String {
    let refusal = preview.refusal.iter().map(|reason| format!("be refused: {reason}"));
    let restart =
        preview.would_restart.then(|| "restart as after a crash, because the server does not respond".to_owned());
    let action = if is_forced { "roll back" } else { "wait for" };
    let blockers = preview.blockers.iter().map(|item| format!("{action} {item}"));
    let ended = preview.ended_connections.iter().chain(&preview.ended_processes).map(|item| format!("end {item}"));
    let findings = refusal.chain(restart).chain(blockers).chain(ended);
    findings.map(|finding| format!("\n{}/{}: Would {finding}", preview.database, preview.branch)).collect()
}

fn format_previews(previews: &[SwapPreview], is_forced: bool) -> String {
    let findings: Vec<_> = previews.iter().map(|preview| format_findings(preview, is_forced)).collect();
    let ready_count = findings.iter().filter(|text| text.is_empty()).count();
    format!(
        "Dry run: {ready_count} of {} servers can be swapped now without ending anything.{}",
        previews.len(),
        findings.concat()
    )
}

pub async fn print_preview(
    session: &Session,
    client: &ApiClient,
    name: &BranchName,
    request: &SwapCompute,
) -> Result<()> {
    let preview = show_spinner(format!("Checking {name}"), fetch_preview(client, name, request)).await?;
    session.output.print_result(&preview, |preview| format_previews(std::slice::from_ref(preview), request.force))
}

/// `installation_check` also covers the stopped branches.
pub async fn print_fleet_preview(
    session: &Session,
    client: &ApiClient,
    servers: &[Server],
    request: &SwapCompute,
    installation_check: Result<()>,
) -> Result<()> {
    let refusal = match installation_check {
        Err(error) if error.kind == ErrorKind::Refused => Some(error.message),
        result => result.map(|()| None)?,
    };
    let fetch_unless_deleted = async |name: BranchName| match fetch_preview(client, &name, request).await {
        Err(error) if error.kind == ErrorKind::NotFound && super::fleet::is_branch_deleted(client, &name).await => {
            Ok(Vec::new())
        }
        result => result.map(|preview| vec![preview]).add_context(|| name),
    };
    let previews =
        stream::iter(servers).map(get_branch_name).map(fetch_unless_deleted).buffered(MAX_CONCURRENT_PREVIEWS);
    let previews = show_spinner(format!("Checking {} servers", servers.len()), previews.try_concat()).await?;
    session.output.print_result(&serde_json::json!({"refusal": refusal, "swaps": previews}), |_| {
        let refusal = refusal.map(|reason| format!("\nThe command would be refused: {reason}"));
        format_previews(&previews, request.force) + &refusal.unwrap_or_default()
    })
}
