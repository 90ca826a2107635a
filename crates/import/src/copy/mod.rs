//! Copies a stock server's files over several connections, while the follower streams its WAL. Nothing touches this host's
//! disk.
//!
//! The WAL has an image of each page at its first change after the start LSN; `Import::update_checkpoint` fails the import
//! otherwise. So a page may be read at any time until the end LSN, and more than once. An interrupted attempt therefore
//! continues from its last checkpoint, whatever some shards have stored after it.

mod listing;
mod part;
mod reader;

use std::time::Instant;

use branchline_metadata::records::{CopyProgress, FollowState, LogRecord};
use branchline_page_protocol::{Importer, TIMELINE_HISTORY_PATH};
use branchline_postgres_format::CONTROL_FILE_PATH;
use branchline_types::{Error, ErrorKind, Lsn, RelationFork, Result};
use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};

use self::listing::{CHUNK_BLOCKS, Chunk, Listing};
use self::part::Destination;
use self::reader::FileReader;
use crate::RETRY_INTERVAL;
use crate::connection::{SourceConnection, build_protocol_error, parse_column};
use crate::first_state::{disable_checksums, read_timeline_history};
use crate::page_images::verify_page_images;
use crate::record::Import;
use crate::source::{flush_source_wal, open_session};

const DEFAULT_JOB_COUNT: u32 = 4;
/// The connections keep reading while a shard is briefly busy.
const QUEUED_READS_PER_CONNECTION: usize = 4;
/// Small files share one handover to a blocking thread.
const MAX_BATCH_CHUNKS: usize = 4;
const SETTINGS_QUERY: &str = "SELECT current_setting('data_checksums'), current_setting('max_connections')::int \
    - current_setting('superuser_reserved_connections')::int - current_setting('reserved_connections')::int \
    - (SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend')";

/// Makes the source log page images until `session` ends, whatever its `full_page_writes`. Returns the redo LSN.
pub async fn start_backup_mode(session: &mut SourceConnection) -> Result<Lsn> {
    parse_column(session.run_command("SELECT pg_backup_start('branchline import', fast => true)").await?.first(), 0)
}

/// Sets `import.consistent_lsn` once every shard has published the first state. It retries each failure that may be
/// temporary. `backup_session` has run `start_backup_mode`.
pub async fn copy_files(import: &Import, source: &FollowState, backup_session: Option<SourceConnection>) -> Result<()> {
    *import.copy_progress.lock() = source.copy_progress.clone();
    let mut copier = Copier { import, source, session: FileReader::new(backup_session) };
    let CopyEnd { read_end_lsn, consistent_lsn } = loop {
        match copier.run_attempt().await {
            Err(error) if error.is_retryable() || error.kind == ErrorKind::Fenced => {
                if import.copy_progress.lock().error.replace(error.message.clone()).is_none() {
                    tracing::warn!(%error, "the copy will continue from its last checkpoint");
                }
            }
            result => break result?,
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    };
    drop(copier);
    while let Err(error) = verify_page_images(import, read_end_lsn).await {
        if !error.is_retryable() {
            return Err(error);
        }
        tracing::warn!(%error, "the check of the copy's WAL will start again");
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
    import.consistent_lsn.set(consistent_lsn).expect("an import has one copy");
    Ok(())
}

struct CopyEnd {
    /// The source's WAL position after the last read. It precedes the end of the backup mode, which `consistent_lsn` follows.
    read_end_lsn: Lsn,
    consistent_lsn: Lsn,
}

/// Yields each item that still exists with its contents, in order. A started read always finishes, because dropping it
/// would end its session, and possibly the backup mode.
fn read_in_parallel<'a, T: Clone + Send + 'static, F: Future<Output = Result<Option<Bytes>>> + Send + 'static>(
    readers: &[FileReader],
    items: impl Iterator<Item = T> + Send + 'a,
    read_item: impl Fn(FileReader, T) -> F + Send + 'a,
) -> BoxStream<'a, Result<(T, Bytes)>> {
    let start_read = move |(item, reader): (T, FileReader)| {
        let task = tokio::spawn(read_item(reader, item.clone()));
        async move { Ok(task.await.map_err(Error::internal)??.map(|contents| (item, contents))) }
    };
    let reads = stream::iter(items.zip(Vec::from(readers).into_iter().cycle())).map(start_read);
    reads.buffered(readers.len() * QUEUED_READS_PER_CONNECTION).try_filter_map(futures::future::ok).boxed()
}

struct Copier<'a> {
    import: &'a Import,
    source: &'a FollowState,
    /// It outlives a failed attempt, so that the failure of a page server does not end the backup mode.
    session: FileReader,
}

impl Copier<'_> {
    async fn run_attempt(&mut self) -> Result<CopyEnd> {
        let import = self.import;
        if !self.session.is_connected().await {
            self.replace_session().await?;
        }
        let record = import.load_record().await?.value;
        let start_lsn = import.cluster.context.metadata.get_required::<LogRecord>(&import.branch).await?.start.lsn;
        let listing = self.session.run_request(|connection| Listing::fetch(connection).boxed()).await?;
        import.update_record(|record| record.unlogged_relation_count = listing.unlogged_relation_count).await?;
        let [data_checksums, free_connection_count] =
            self.session.run_request(|connection| connection.query_row(SETTINGS_QUERY).boxed()).await?;
        let has_checksums = data_checksums == "on";
        // The source's own clients keep half of the free connections. The count is negative if none is free.
        let max_job_count = 1 + free_connection_count.parse().unwrap_or(0) / 2;
        let readers = self.open_readers(record.job_count.unwrap_or(DEFAULT_JOB_COUNT).min(max_job_count)).await;
        for reader in &readers {
            reader.enlarge_backend_heap().await?;
        }

        let destination = Destination::find_owners(import, start_lsn).await;
        let mut part = destination.begin_part(false).await?;
        if record.copy.next_page.is_none() {
            part = self.copy_other_files(&readers, &listing, &destination, part).await?;
        }
        let is_stored = move |chunk: &Chunk| Some((chunk.file, chunk.first_block)) < record.copy.next_page;
        *import.copy_progress.lock() = CopyProgress {
            copied_bytes: listing.iterate_chunks().take_while(is_stored).map(|chunk| chunk.byte_count).sum(),
            total_bytes: listing.iterate_chunks().map(|chunk| chunk.byte_count).sum(),
            error: None,
        };
        let chunks = read_in_parallel(
            &readers,
            listing.iterate_chunks().skip_while(is_stored),
            move |reader, chunk: Chunk| async move {
                reader.read_chunk(chunk.file, chunk.first_block, start_lsn, has_checksums).await
            },
        );
        self.copy_chunks(chunks, &destination, part).await?;
        let last_part = destination.begin_part(true).await?;
        destination.run_request(|| last_part.finish_import()).await?;

        let read_end_lsn = self.session.fetch_wal_position().await?;
        // A reply on the backup's own session also proves that the backup mode has lasted.
        let find_end = self.session.run_request(|connection| match record.copy.has_lost_backup_mode {
            true => flush_source_wal(connection, "branchline.copy", "").boxed(),
            false => stop_backup_mode(connection).boxed(),
        });
        Ok(CopyEnd { read_end_lsn, consistent_lsn: find_end.await? })
    }

    /// It starts no new backup mode, whose checkpoint could delete WAL that the follower has yet to receive.
    async fn replace_session(&mut self) -> Result<()> {
        let mut connection = open_session(&self.import.source_uri, self.source).await?;
        // A restart changes the setting without a WAL record.
        let is_disabled = connection.query_row("SHOW full_page_writes").await? != ["on"];
        let record_loss = self.import.update_checkpoint(|checkpoint| {
            checkpoint.has_lost_backup_mode = true;
            checkpoint.lacks_full_page_writes |= is_disabled;
        });
        record_loss.await?;
        self.session = FileReader::new(Some(connection));
        Ok(())
    }

    /// A source that admits no further connection is copied over the session alone.
    async fn open_readers(&self, job_count: u32) -> Vec<FileReader> {
        let results = join_all((1..job_count).map(|_| open_session(&self.import.source_uri, self.source))).await;
        let connections = results.into_iter().filter_map(|result| {
            result.inspect_err(|error| tracing::warn!(%error, job_count, "the copy has one connection fewer")).ok()
        });
        connections.map(|connection| FileReader::new(Some(connection))).chain([self.session.clone()]).collect()
    }

    async fn copy_other_files(
        &self,
        readers: &[FileReader],
        listing: &Listing,
        destination: &Destination<'_>,
        mut part: Importer,
    ) -> Result<Importer> {
        let control = self.session.read_file(CONTROL_FILE_PATH).await?;
        let control = disable_checksums(&control.ok_or_else(|| build_protocol_error(CONTROL_FILE_PATH))?)?;
        let timeline = self.source.timeline;
        let history =
            self.session.run_request(|connection| read_timeline_history(connection, timeline).boxed()).await?;
        let mut first_files = vec![Ok((CONTROL_FILE_PATH.to_owned(), control.into()))];
        first_files.extend(history.map(|contents| Ok((TIMELINE_HISTORY_PATH.to_owned(), contents))));
        let read_file = |reader: FileReader, path: String| async move { reader.read_file(&path).await };
        let mut files = stream::iter(first_files).chain(read_in_parallel(
            readers,
            listing.other_paths.clone().into_iter(),
            read_file,
        ));
        while let Some((path, contents)) = files.try_next().await? {
            part = destination.run_request(move || part.add_file(&path, &contents[..]).map(|()| part)).await?;
        }
        Ok(part)
    }

    async fn copy_chunks(
        &self,
        chunks: BoxStream<'_, Result<(Chunk, Bytes)>>,
        destination: &Destination<'_>,
        mut part: Importer,
    ) -> Result<()> {
        let mut part_start_time = Instant::now();
        let mut batches = chunks.try_ready_chunks(MAX_BATCH_CHUNKS);
        while let Some(batch) = batches.try_next().await.map_err(|error| error.1)? {
            let Chunk { file, first_block, .. } = batch.last().expect("a batch is not empty").0;
            let byte_count: u64 = batch.iter().map(|(chunk, _)| chunk.byte_count).sum();
            let send_batch = move || {
                batch
                    .iter()
                    .try_for_each(|(chunk, contents)| part.add_pages(chunk.file, chunk.first_block, &contents[..]))?;
                Ok(part)
            };
            part = destination.run_request(send_batch).await?;
            self.import.copy_progress.lock().copied_bytes += byte_count;
            if part_start_time.elapsed() >= self.import.checkpoint_interval {
                destination.run_request(|| part.finish_import()).await?;
                self.record_checkpoint((file, first_block.saturating_add(CHUNK_BLOCKS))).await?;
                (part, part_start_time) = (destination.begin_part(false).await?, Instant::now());
            }
        }
        destination.run_request(|| part.finish_import()).await
    }

    async fn record_checkpoint(&self, next_page: (RelationFork, u32)) -> Result<()> {
        self.import.update_checkpoint(|checkpoint| checkpoint.next_page = Some(next_page)).await
    }
}

async fn stop_backup_mode(session: &mut SourceConnection) -> Result<Lsn> {
    parse_column(session.run_command("SELECT lsn FROM pg_backup_stop(wait_for_archive => false)").await?.first(), 0)
}
