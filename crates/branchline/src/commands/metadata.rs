//! Recovery after the loss of etcd. It needs no running controller.

use std::collections::BTreeMap;
use std::path::PathBuf;

use branchline_metadata::Metadata;
use branchline_metadata::records::{BranchRecord, BucketLocationRecord, DatabaseRecord};
use branchline_metadata_backup::{MetadataSnapshot, RestoredMetadata, require_empty_metadata};
use branchline_page_server::find_damaged_branches;
use branchline_types::{ClusterId, Error, Result};
use serde::Serialize;

use super::Session;
use crate::serve::{ConfigFile, DEFAULT_CONFIG_PATH, store_restore_token};

#[derive(clap::Subcommand)]
pub enum MetadataCommand {
    /// Fill an empty etcd from the backup in the object store; stop all nodes first
    Restore {
        /// The nodes' configuration file, which names etcd and the object store
        #[arg(long, value_name = "FILE", default_value = DEFAULT_CONFIG_PATH)]
        config: PathBuf,
        /// Restore even if some branches refer to missing or damaged objects
        #[arg(long)]
        accept_data_loss: bool,
    },
}

#[derive(Serialize)]
struct RestoreReport {
    #[serde(flatten)]
    restored: RestoredMetadata,
    /// The first fault of each damaged branch, by `DATABASE/BRANCH` or by the key of a record that cannot be decoded.
    damaged_branches: BTreeMap<String, String>,
}

impl MetadataCommand {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let Self::Restore { config, accept_data_loss } = self;
        let ConfigFile { etcd, object_store, tls, .. } = ConfigFile::read_file(&config)?;
        let bucket = branchline_objects::open_bucket(&object_store, &mut Default::default())?;
        let objects = bucket.get_unverified_store();
        let metadata = Metadata::connect_to_etcd(etcd, tls.as_ref())?;
        require_empty_metadata(&metadata).await?;
        let bucket_id = bucket.read_cluster_id().await?;
        let mut snapshot = MetadataSnapshot::load_latest(&objects, bucket_id).await?;
        // An endpoint that has lost its marker may have lost later backups too.
        let has_markers = match snapshot.cluster.id {
            Some(id) if accept_data_loss => bucket.require_cluster(id).verify_markers().await.is_ok(),
            Some(id) => bucket.require_cluster(id).verify_markers().await.map(|()| true)?,
            None => false,
        };
        if !has_markers {
            bucket.check_object_placement().await?;
        }

        let copy = Metadata::create_in_memory();
        snapshot.restore_into(&copy).await?;
        let mut damaged_branches: BTreeMap<_, _> =
            snapshot.unknown_records.iter().map(|(key, error)| (key.clone(), error.message.clone())).collect();
        for (id, error) in find_damaged_branches(&copy, &objects).await? {
            let database = copy.get_required::<DatabaseRecord>(&id.get_database()).await;
            let name = match (database, copy.get_required::<BranchRecord>(&id).await) {
                (Ok(database), Ok(branch)) => format!("{}/{}", database.name, branch.name),
                _ => id.to_string(),
            };
            damaged_branches.insert(name, error.message);
        }
        let damage: String =
            damaged_branches.iter().map(|(name, fault)| format!("\n{name} is damaged: {fault}")).collect();
        if !damaged_branches.is_empty() && !accept_data_loss {
            return Err(Error::corruption(format!(
                "the backup refers to missing or damaged objects, so nothing was restored; bring them back, or pass \
                 --accept-data-loss to restore without them{damage}"
            )));
        }

        let cluster_id = *snapshot.cluster.id.get_or_insert(bucket_id.unwrap_or_else(|| ClusterId(rand::random())));
        if !has_markers {
            bucket.write_markers(cluster_id).await?;
        }
        snapshot.add_final_record(&store_restore_token(&objects, snapshot.cluster.restore_count).await?);
        snapshot
            .add_final_record(&BucketLocationRecord { bucket: object_store.bucket, endpoints: object_store.endpoints });
        snapshot.cluster.restore_nonce = rand::random();
        let report = RestoreReport { restored: snapshot.restore_into(&metadata).await?, damaged_branches };
        session.output.print_result(&report, |report| {
            let RestoredMetadata { record_count, backup_time } = report.restored;
            format!("Restored {record_count} records from the backup of {backup_time}. Start all nodes now.{damage}")
        })
    }
}
