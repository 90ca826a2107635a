//! Takes one branch through every tier with the smallest fan-in, while its servers crash inside merges and folds.

use super::*;

const MIN_ROUND_COUNT: usize = 48;
const MIN_INTERRUPTED_MERGES: usize = 5;

impl Model {
    /// Flushes a few records, and crashes the server within the next requests. Returns true if it left a merge unfinished.
    async fn flush_and_crash(&mut self, server_index: usize) -> Result<bool> {
        (0..8).for_each(|_| self.append_record(ROOT, false));
        let branch = self.ingest_lineage(server_index, ROOT, self.logs[&ROOT].get_head_lsn()).await?;
        branch.flush_changes().await?;
        let link = self.servers[server_index].node.link.clone();
        let step_count = self.random.random_range(1..400);
        link.update_faults(|faults| faults.steps_until_crash = Some(step_count));
        while !link.has_crashed() && branch.get_statistics().merging_run_count > 0 {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        self.replace_server(server_index);
        // A replica shows the published manifest, and continues no merge.
        let replica = self.servers[server_index].node.replica.open_branch(ROOT, &[]).await?;
        Ok(replica.get_statistics().merging_run_count > 0)
    }

    /// Pins one LSN by a branch, moves the horizon, and starts a fold.
    async fn start_fold(&mut self, server_index: usize) -> Result<()> {
        self.prepare_branch(ROOT).await?;
        self.commit_pending_transaction().await?;
        let horizon = HorizonRecord { branch: ROOT, lsn: self.choose_retained_lsn(ROOT).await?, time: Timestamp(0) };
        if let Some(transaction) = build_horizon_advance(&self.metadata, &horizon).await? {
            self.metadata.commit_transaction(transaction).await?;
        }
        let limit = load_cleanup_limits(&self.metadata, DATABASE).await?.remove(&ROOT).unwrap_or_default();
        let branch = self.ingest_lineage(server_index, ROOT, self.logs[&ROOT].get_head_lsn()).await?;
        let pins = Vec::from_iter(limit.pins);
        self.background_calls
            .spawn(async move { branch.clean_history(limit.horizon, &pins, CleanupEffort::Full).await });
        Ok(())
    }
}

async fn run_interrupted_merges(seed: u64) -> Result<()> {
    let mut model = Model::create_model(seed, None).await?;
    model.adjust_config = |config| {
        let tuning = &mut config.tuning;
        (tuning.fan_in, tuning.layer_bytes, tuning.job_bytes, tuning.memory_layer_bytes) = (2, 16_000, 4000, 30_000);
    };
    model.crash_all_servers();
    let (mut round_count, mut interrupted_count) = (0, 0);
    while round_count < MIN_ROUND_COUNT || interrupted_count < MIN_INTERRUPTED_MERGES {
        round_count += 1;
        // The first 32 flushes fill the last tier twice. The server of index 0 changes only by the split.
        match round_count {
            33 | 38 | 44 => model.start_fold(0).await?,
            40 => {
                model.split_shard(0);
                model.servers.reverse();
            }
            _ => {}
        }
        interrupted_count += usize::from(model.flush_and_crash(0).await?);
        let branch = *model.live_branches.choose(&mut model.random).unwrap();
        let lsn = model.choose_retained_lsn(branch).await?;
        model.verify_reads(0, branch, lsn).await?;
        model.verify_replica_reads(0, branch, lsn).await?;
    }
    model.verify_final_state().await
}

#[tokio::test(flavor = "multi_thread")]
async fn crashes_inside_merges_of_every_tier_change_no_read() {
    let run_seed = |seed| {
        tokio::time::timeout(TIMEOUT, run_interrupted_merges(seed)).map(|result| result.map_err(Error::internal)?)
    };
    assert_eq!(find_failure(get_seeds(), run_seed).await, None);
}
