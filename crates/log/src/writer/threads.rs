//! The I/O threads of a process, and their links to log servers.
//!
//! Every writer starts on the shared thread, so idle writers renew all their leases with one message to each server. A
//! busy writer moves to one of a few further threads (`migration`), whose work and whose sockets delay no quiet writer.

use std::collections::HashMap;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use branchline_metadata::records::NodeRecord;
use branchline_types::{Error, NodeName, Result};
use branchline_wire::Credential;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use tokio::sync::oneshot;

use super::driver::WriterDriver;
use super::io_thread::IoThread;
use super::link::{Link, LinkSocket};
use crate::request::WriterId;

const SHARED_THREAD_INDEX: usize = 0;
const MAX_BUSY_THREADS: usize = 8;

pub enum Command {
    AddWriter(Box<WriterDriver>),
    /// The writer's state has changed.
    RunWriter(WriterId),
    /// No writer may get the link before the confirmation, or its first messages would be dropped.
    AddSocket(Box<LinkSocket>, oneshot::Sender<()>),
    /// The sender is dropped if the link closes.
    PingServer(Arc<Link>, oneshot::Sender<()>),
}

/// The I/O thread ends once it holds the only reference.
pub struct Mailbox {
    pub commands: Mutex<Vec<Command>>,
    /// An eventfd, which the thread reads before it takes the commands.
    pub waker: OwnedFd,
}

impl Mailbox {
    pub fn send_command(&self, command: Command) {
        self.commands.lock().push(command);
        rustix::io::write(&self.waker, &1u64.to_ne_bytes()).expect("an eventfd accepts writes");
    }

    async fn confirm_command(&self, build_command: impl FnOnce(oneshot::Sender<()>) -> Command) -> Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.send_command(build_command(sender));
        receiver.await.map_err(Error::unavailable)
    }
}

pub type LinkAttempt = Shared<BoxFuture<'static, Result<Arc<Link>>>>;

pub struct ThreadHandle {
    pub index: usize,
    pub mailbox: Arc<Mailbox>,
    /// The last attempt to reach each server, with the address that it used.
    attempts: Mutex<HashMap<NodeName, (String, LinkAttempt)>>,
}

impl ThreadHandle {
    fn start(index: usize) -> Result<Arc<Self>> {
        let waker = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK).map_err(std::io::Error::from)?;
        let mailbox = Arc::new(Mailbox { commands: Mutex::default(), waker });
        let io_thread = IoThread::new(mailbox.clone())?;
        std::thread::Builder::new().name("log-writer".into()).spawn(move || io_thread.run_loop())?;
        Ok(Arc::new(Self { index, mailbox, attempts: Mutex::default() }))
    }

    pub fn is_shared(&self) -> bool {
        self.index == SHARED_THREAD_INDEX
    }

    /// Returns this thread's link to `server` once the server has answered on it, so that a paused server is not chosen.
    /// Concurrent callers share one attempt.
    pub fn reach_server(&self, server: &NodeRecord, credential: &Credential) -> LinkAttempt {
        let mut attempts = self.attempts.lock();
        let mut old_link = None;
        if let Some((_, attempt)) = attempts.get(&server.name).filter(|(address, _)| *address == server.data_address) {
            match tokio::task::unconstrained(attempt.clone()).now_or_never() {
                None => return attempt.clone(),
                Some(result) => old_link = result.ok(),
            }
        }
        let (record, credential, mailbox, index) =
            (server.clone(), credential.clone(), self.mailbox.clone(), self.index);
        let task = tokio::spawn(async move {
            if let Some(link) = old_link
                && mailbox.confirm_command(|sender| Command::PingServer(link.clone(), sender)).await.is_ok()
            {
                return Ok(link);
            }
            let socket = LinkSocket::connect(&record, &credential, index).await?;
            let link = socket.link.clone();
            mailbox.confirm_command(|sender| Command::AddSocket(socket.into(), sender)).await?;
            Ok(link)
        });
        let attempt = task.map(|result| result.map_err(Error::internal).flatten()).boxed().shared();
        attempts.insert(server.name.clone(), (server.data_address.clone(), attempt.clone()));
        attempt
    }
}

/// Starts each thread at its first use.
#[derive(Default)]
pub struct WriterThreads(Mutex<Vec<Arc<ThreadHandle>>>);

impl WriterThreads {
    /// Returns the shared thread, or for a busy writer the other thread that has the fewest writers.
    pub(super) fn select_thread(&self, is_busy: bool) -> Result<Arc<ThreadHandle>> {
        let mut threads = self.0.lock();
        // Each writer holds one reference to its thread.
        let count_writers = |index: &usize| threads.get(*index).map_or(0, |thread| Arc::strong_count(thread) - 1);
        let busy_index = (1..=MAX_BUSY_THREADS).min_by_key(count_writers).filter(|_| is_busy);
        let index = busy_index.unwrap_or(SHARED_THREAD_INDEX);
        while threads.len() <= index {
            let thread = ThreadHandle::start(threads.len())?;
            threads.push(thread);
        }
        Ok(threads[index].clone())
    }
}
