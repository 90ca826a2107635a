//! Adds outages of the object store and lost objects to the model's steps.

use futures::FutureExt;
use object_store::ObjectStoreExt;

use super::*;
use crate::spool::list_spool_files;

const ROUND_COUNT: usize = 4;
const STEPS_PER_FAULT: usize = 25;

impl Model {
    fn clear_faults(&self) {
        self.servers.iter().for_each(|server| server.node.link.update_faults(|faults| *faults = Faults::default()));
    }

    /// Flushes without the object store. Then the server either uploads during the later steps, or loses its spool.
    async fn run_outage(&mut self, id: BranchId) -> Result<()> {
        self.clear_faults();
        let server_index = self.random.random_range(0..self.servers.len());
        self.ingest_lineage(server_index, id, self.logs[&id].get_head_lsn()).await?;
        let link = self.servers[server_index].node.link.clone();
        link.update_faults(|faults| faults.failing_operations = vec![Operation::Read, Operation::Write]);
        let min_file_count = self.random.random_range(1..16);
        while list_spool_files(&self.servers[server_index].node).len() < min_file_count {
            (0..20).for_each(|_| self.append_record(id, false));
            let branch = self.ingest_lineage(server_index, id, self.logs[&id].get_head_lsn()).await?;
            branch.flush_changes().now_or_never();
            while branch.get_statistics().memory_bytes > 0 {
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
        }
        link.update_faults(|faults| faults.failing_operations = vec![Operation::Write]);
        self.verify_reads(server_index, id, self.logs[&id].get_head_lsn()).await?;
        let steps_until_crash = self.random.random::<bool>().then(|| self.random.random_range(0..40));
        link.update_faults(|faults| *faults = Faults { steps_until_crash, ..Faults::default() });
        Ok(())
    }

    /// Returns the number of rebuilt runs.
    async fn repair_branch(&mut self, server_index: usize, id: BranchId) -> Result<usize> {
        let branch = self.ingest_lineage(server_index, id, self.logs[&id].get_head_lsn()).await?;
        let mut rebuild_count = 0;
        loop {
            branch.verify_layers().await?;
            let damages = branch.find_damage().await?;
            if damages.is_empty() {
                return branch.flush_changes().await.map(|()| rebuild_count);
            }
            for damage in damages {
                if !branch.restore_from_copies(&damage).await?
                    && let Some(rebuild) = branch.begin_rebuild(&damage)
                {
                    let server = &self.servers[server_index];
                    server.ingest_records(rebuild.get_branch(), &self.logs[&id], damage.get_end_lsn()).await?;
                    rebuild_count += usize::from(rebuild.finish_rebuild().await?);
                }
            }
        }
    }

    /// Deletes a third of the branch's layers and directories while its background work continues.
    async fn lose_objects(&mut self, id: BranchId) -> Result<usize> {
        if self.random.random() {
            self.crash_all_servers();
        }
        self.clear_faults();
        let head_lsn = self.logs[&id].get_head_lsn();
        for server_index in 0..self.servers.len() {
            self.ingest_lineage(server_index, id, head_lsn).await?.flush_changes().await?;
        }
        let mut random = SmallRng::seed_from_u64(self.random.random());
        for extension in ["layer", "run"] {
            for object in self.cluster.list_objects(id, extension).await {
                if random.random_ratio(1, 3) {
                    self.cluster.objects.delete(&object.location).await.unwrap();
                    self.cluster.delete_directory_copy(&object.location).await;
                }
            }
        }
        let mut rebuild_count = 0;
        for server_index in 0..self.servers.len() {
            rebuild_count += self.repair_branch(server_index, id).await?;
            self.verify_reads(server_index, id, head_lsn).await?;
        }
        // These calls may have met the damage. The later steps read the repaired objects with cold caches.
        self.background_calls.shutdown().await;
        self.crash_all_servers();
        Ok(rebuild_count)
    }
}

async fn run_storage_faults(seed: u64) -> Result<()> {
    let mut model = Model::create_model(seed, None).await?;
    let mut rebuild_count = 0;
    for fault_index in 0.. {
        if fault_index >= 2 * ROUND_COUNT && rebuild_count > 0 {
            break;
        }
        for _ in 0..STEPS_PER_FAULT {
            model.run_step().await?;
        }
        let branch = *model.live_branches.choose(&mut model.random).unwrap();
        match fault_index % 2 {
            0 => model.run_outage(branch).await?,
            _ => rebuild_count += model.lose_objects(branch).await?,
        }
    }
    model.verify_final_state().await
}

#[tokio::test(flavor = "multi_thread")]
async fn outages_and_repairs_change_no_read() {
    let run_seed =
        |seed| tokio::time::timeout(TIMEOUT, run_storage_faults(seed)).map(|result| result.map_err(Error::internal)?);
    assert_eq!(find_failure(get_seeds(), run_seed).await, None);
}
