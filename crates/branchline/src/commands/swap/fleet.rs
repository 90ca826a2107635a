//! `branchline swap --all`.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::{Duration, Instant};

use branchline_controller::api::{
    Branch, DatabaseSummary, Endpoint, Installation, ReplaceReplicas, Server, ServerQuery, ServerRole, SwapCompute,
    SwapSummary,
};
use branchline_types::{Error, ErrorKind, Result, Timestamp};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Method;
use tokio::sync::Semaphore;

use super::preview::print_fleet_preview;
use super::{SwapArguments, format_losses, swap_server};
use crate::api_client::ApiClient;
use crate::commands::Session;
use crate::commands::server::list_servers;
use crate::output::{format_list, start_progress_bar};
use crate::values::BranchName;

/// It counts the old servers. The new servers' agents queue their starts by cores.
const MAX_SWAPS_PER_HOST: usize = 4;

pub fn get_branch_name(server: &Server) -> BranchName {
    BranchName { database: server.database.clone(), branch: server.branch.clone() }
}

impl SwapArguments {
    fn matches_database(&self, name: &str) -> bool {
        self.pattern.as_ref().is_none_or(|pattern| pattern.matches(name))
    }

    async fn list_primaries(&self, client: &ApiClient, is_selected: impl Fn(&Server) -> bool) -> Result<Vec<Server>> {
        let mut servers = list_servers(client, &ServerQuery::default()).await?;
        servers.retain(|server| {
            server.role == ServerRole::Primary && self.matches_database(&server.database) && is_selected(server)
        });
        Ok(servers)
    }

    /// Returns `None` without --match.
    async fn list_matching_databases(&self, client: &ApiClient) -> Result<Option<Vec<String>>> {
        let Some(pattern) = &self.pattern else { return Ok(None) };
        let databases: Vec<DatabaseSummary> = client.get_resource(&["databases"]).await?;
        let names: Vec<_> =
            databases.into_iter().map(|database| database.name).filter(|name| pattern.matches(name)).collect();
        if names.is_empty() {
            return Err(Error::not_found(format!(
                "no database matches {:?}; see `branchline database list`",
                pattern.as_str()
            )));
        }
        Ok(Some(names))
    }

    pub(super) async fn swap_all_servers(
        &self,
        session: &Session,
        client: &ApiClient,
        request: &SwapCompute,
    ) -> Result<()> {
        let started_before = self.started_before.unwrap_or_else(Timestamp::now);
        let start_time = Instant::now();
        let is_unpatched = |server: &Server| {
            request.postgres_directory.is_some() && server.postgres_directory != request.postgres_directory
        };
        let is_old = |server: &Server| {
            server.started_at.is_some_and(|time| self.started_before.is_none_or(|limit| time < limit))
        };
        let databases = self.list_matching_databases(client).await?;
        // Makes the request's installation, if it has one, that of every later server.
        let send_installation = async |dry_run| {
            let Some(postgres_directory) = request.postgres_directory.clone() else { return Ok(()) };
            let (accept_collation_change, databases) = (request.accept_collation_change, databases.clone());
            let installation = Installation { postgres_directory, accept_collation_change, databases, dry_run };
            client.send_body(Method::PUT, &["postgres"], &installation).await.map(|_: Installation| ())
        };
        let installation_check = send_installation(true).await;
        let mut servers = self.list_primaries(client, |server| is_old(server) || is_unpatched(server)).await?;
        if self.dry_run {
            return print_fleet_preview(session, client, &servers, request, installation_check).await;
        }
        installation_check?;
        let resume_hint = format!("To resume, repeat the command with --started-before {started_before}");
        session.output.print_note(&format!("Swapping {} servers. {resume_hint}", servers.len()));
        let progress = start_progress_bar("", servers.len() as u64);
        let swapped_branches = RefCell::new(Vec::new());
        let first_error = RefCell::new(None::<Error>);
        let permits = Semaphore::new(self.concurrency.into());
        // After a failure no further swap begins, and those in progress finish.
        let swap_unless_failed = async |server: &Server| {
            let (name, _permit) = (&get_branch_name(server), permits.acquire().await);
            if first_error.borrow().is_none() {
                progress.set_message(name.to_string());
                let result = match swap_server(client, name, request).await {
                    Ok(branch) => {
                        swapped_branches.borrow_mut().push(branch.clone());
                        branch.swap.map_or(Ok(()), |summary| self.check_regression(&summary))
                    }
                    Err(_) if is_branch_deleted(client, name).await => Ok(()),
                    Err(error) => Err(error),
                };
                if let Err(error) = result {
                    first_error.borrow_mut().get_or_insert(error.add_context(name));
                }
                progress.inc(1);
            }
        };
        // The first swap runs alone, so that a bad --postgres reaches only one server.
        let mut first_count = 0;
        let needs_first_swap = || swapped_branches.borrow().is_empty() && first_error.borrow().is_none();
        while first_count < servers.len() && needs_first_swap() {
            swap_unless_failed(&servers[first_count]).await;
            first_count += 1;
            // All listed branches were deleted, so a server that has started since must take the first swap.
            if first_count == servers.len() && needs_first_swap() {
                add_new_servers(&mut servers, self.list_primaries(client, is_unpatched).await?);
            }
        }
        let is_accepted = first_error.borrow().is_none();
        let mut is_installation_set = false;
        if is_accepted && request.postgres_directory.is_some() {
            let set_installation = async {
                send_installation(false).await?;
                is_installation_set = true;
                // Until now, stopped branches have started with the previous installation.
                self.list_primaries(client, is_unpatched).await
            };
            match set_installation.await {
                Ok(unpatched_servers) => {
                    add_new_servers(&mut servers, unpatched_servers);
                    progress.set_length(servers.len() as u64);
                }
                Err(error) => drop(first_error.replace(Some(error))),
            }
        }
        let mut queues = BTreeMap::<_, Vec<_>>::new();
        for server in &servers[first_count..] {
            queues.entry(self.to.as_ref().unwrap_or(&server.node)).or_default().push(server);
        }
        join_all(
            queues
                .into_values()
                .map(|queue| stream::iter(queue).for_each_concurrent(MAX_SWAPS_PER_HOST, &swap_unless_failed)),
        )
        .await;
        if first_error.borrow().is_none() {
            progress.set_message("replicas");
            let result = self.replace_replicas(client, started_before).await;
            first_error.replace(result.err());
        }
        drop(progress);
        let swapped_branches = swapped_branches.into_inner();
        let format_branch_losses = |branch: &Branch| {
            Some(format_losses(&format!("{}/{}", branch.database, branch.name), branch.swap.as_ref()?))
        };
        let losses: String = swapped_branches.iter().filter_map(format_branch_losses).collect();
        match first_error.into_inner() {
            Some(error) if swapped_branches.is_empty() && !is_installation_set => Err(error),
            // Exit codes 2 and 3 would claim that nothing changed.
            Some(error) => Err(Error::unavailable(format!(
                "stopped after {} of {} servers: {error}.{losses}\n{resume_hint}",
                swapped_branches.len(),
                servers.len()
            ))),
            None => {
                let seconds = start_time.elapsed().as_secs_f64();
                let releases = format_releases(&self.list_primaries(client, |_| true).await?);
                session.output.print_result(&swapped_branches, |branches| {
                    format!(
                        "Swapped {} servers in {seconds:.1} s. Running servers: {releases}.{losses}",
                        branches.len()
                    )
                })
            }
        }
    }

    /// Each endpoint replaces its replicas one at a time.
    async fn replace_replicas(&self, client: &ApiClient, started_before: Timestamp) -> Result<()> {
        let mut servers = list_servers(client, &ServerQuery::default()).await?;
        servers.retain(|server| server.role == ServerRole::Replica && self.matches_database(&server.database));
        let databases: BTreeSet<_> = servers.into_iter().map(|server| server.database).collect();
        let request = ReplaceReplicas { started_before: Some(started_before) };
        let replace_in_database = async |database: String| {
            let endpoints: Vec<Endpoint> = client.get_resource(&["databases", &database, "endpoints"]).await?;
            for Endpoint { name, .. } in endpoints.iter().filter(|endpoint| endpoint.replica_count > 0) {
                let path = ["databases", &database, "endpoints", name, "replace-replicas"];
                match client.send_body::<Endpoint>(Method::POST, &path, &request).await {
                    Err(error) if error.kind != ErrorKind::NotFound => return Err(error.add_context(&database)),
                    _ => {}
                }
            }
            Ok(())
        };
        stream::iter(databases)
            .map(Ok)
            .try_for_each_concurrent(usize::from(self.concurrency), &replace_in_database)
            .await
    }

    fn check_regression(&self, summary: &SwapSummary) -> Result<()> {
        if let Some(reason) = &summary.restart_reason {
            return Err(Error::internal(format!("the server restarted as after a crash: {reason}")));
        }
        let pause = Duration::from_micros(summary.longest_wait_micros.max(summary.pause_micros));
        if self.max_pause.is_some_and(|max_pause| pause > max_pause) {
            return Err(Error::internal(format!(
                "the swap held transactions for {pause:?}, which exceeds --max-pause"
            )));
        }
        if !self.force && summary.ended_connections.len() > summary.ended_replication_count {
            return Err(Error::internal(format!(
                "the swap ended connections: {}",
                summary.ended_connections.join("; ")
            )));
        }
        Ok(())
    }
}

pub async fn is_branch_deleted(client: &ApiClient, name: &BranchName) -> bool {
    client.get_resource::<Branch>(&name.build_path(&[])).await.is_err_and(|error| error.kind == ErrorKind::NotFound)
}

fn add_new_servers(servers: &mut Vec<Server>, candidates: Vec<Server>) {
    let format_name = |server: &Server| get_branch_name(server).to_string();
    let listed_names: HashSet<_> = servers.iter().map(format_name).collect();
    servers.extend(candidates.into_iter().filter(|server| !listed_names.contains(&format_name(server))));
}

/// Without --postgres, a server that starts during the run is not swapped, and shows here if it has the old release.
fn format_releases(servers: &[Server]) -> String {
    let mut counts = BTreeMap::<&str, usize>::new();
    for version in servers.iter().filter_map(|server| server.postgres_version.as_ref()) {
        *counts.entry(version).or_default() += 1;
    }
    format_list(counts.iter().map(|(version, count)| format!("{count} of version {version}")))
}
