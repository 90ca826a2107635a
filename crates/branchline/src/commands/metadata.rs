//! Recovery after the loss of etcd. It needs no running controller.

use std::path::PathBuf;

use branchline_metadata::Metadata;
use branchline_metadata_backup::restore_metadata;
use branchline_types::Result;

use super::Session;
use crate::serve::{ConfigFile, DEFAULT_CONFIG_PATH};

#[derive(clap::Subcommand)]
pub enum MetadataCommand {
    /// Fill an empty etcd from the backup in the object store; stop all nodes first
    Restore {
        /// The nodes' configuration file, which names etcd and the object store
        #[arg(long, value_name = "FILE", default_value = DEFAULT_CONFIG_PATH)]
        config: PathBuf,
    },
}

impl MetadataCommand {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let Self::Restore { config } = self;
        let ConfigFile { etcd, object_store, tls, .. } = ConfigFile::read_file(&config)?;
        let objects = branchline_objects::open_object_store(&object_store, &mut Default::default())?;
        let restored = restore_metadata(&Metadata::connect_to_etcd(etcd, tls.as_ref())?, &objects).await?;
        session.output.print_result(&restored, |restored| {
            let (count, time) = (restored.record_count, restored.backup_time);
            format!("Restored {count} records from the backup of {time}. Start all nodes now.")
        })
    }
}
