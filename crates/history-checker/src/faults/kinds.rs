//! The faults that the checker can inject on one machine.

use clap::ValueEnum;

/// "The host" is the compute agent that runs `main`, with its PostgreSQL servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    KillPostmaster,
    PausePostmaster,
    KillHost,
    PauseHost,
    /// Pauses the host's agent, while its servers run
    PauseAgent,
    /// Pauses the agent too briefly for a failover, and branches at a time when commits are in flight
    StallCommits,
    /// Confines the host to one core, and saturates it with CPU-bound backends
    OverloadHost,
    /// Sends SIGTERM to the host's agent
    RestartHost,
    EraseHost,
    KillLogServer,
    PauseLogServer,
    RestartLogServer,
    EraseLogServer,
    /// Restarts a log server on an old copy of its disk
    RollBackLogServer,
    KillAllLogServers,
    /// Pauses all log servers but one, kills the host, then erases that one
    LoseUnreplicatedWrites,
    /// Pauses all log servers, may cancel or terminate the waiting backends, then kills the log servers and the host
    LoseLogTail,
    /// Changes bytes in a running log server's journal, then kills some of the nodes that will read it
    CorruptJournal,
    /// Changes bytes in the disk caches of all page servers
    CorruptPageCaches,
    /// Changes bytes in the page caches, spill files and transaction status of the host's servers
    CorruptHostDisk,
    KillPageServer,
    PausePageServer,
    RestartPageServer,
    EraseAllPageServers,
    KillGateway,
    PauseGateway,
    KillController,
    PauseController,
    KillEtcdMember,
    PauseEtcdMember,
    EraseEtcdMember,
    /// Kills etcd and all controllers
    KillControlPlane,
    PauseObjectStore,
    KillObjectStore,
    KillAllNodes,
    /// A swap without a fault
    SwapServer,
    /// A forced swap, which rolls back the open transactions
    ForceSwap,
    /// Kills or pauses a participant of a swap at one of its steps
    InterruptSwap,
    /// Kills a page server while a shard splits
    InterruptSplit,
    /// Drains the host, a log server or a page server, and returns it to service
    DrainNode,
    /// Overlaps faults of the host, of log servers and of a third role, so that they interrupt each other's healing
    CombineFaults,
    /// Cuts the host off from all other nodes, in one direction or both
    PartitionHost,
    /// Cuts the host off from etcd, the controllers and the other agents, while it reaches the log servers
    PartitionHostFromControlPlane,
    /// Cuts the host off from the log servers only
    PartitionHostFromLog,
    /// Cuts the host off from the page servers only
    PartitionHostFromPageServers,
    /// Cuts a gateway off from etcd and the controllers
    PartitionGateway,
    /// Cuts a log server, page server or controller off from all other nodes, in one direction or both
    PartitionNode,
    /// Blocks a random tenth of all directed links
    PartitionRandomLinks,
    FillHostDisk,
    FillLogDisk,
    /// Also pauses the object store, so that no journal segment is freed
    FillAllLogDisks,
    FillAllPageServerDisks,
    /// Fails every fsync of one log server
    FailFsyncs,
    /// Fails every fsync of all log servers but one
    FailQuorumFsyncs,
    /// Delays every fsync of all log servers, so that commits are in flight during other operations
    DelayAllFsyncs,
    /// Delays each part of the object store's responses by up to 2 s
    DelayObjectStore,
    /// Closes connections after the object store has received a request, before or during its response
    DropObjectStoreResponses,
    /// Closes connections after etcd has received a request, before or during its response
    DropEtcdResponses,
    /// Cuts the host off from etcd only
    CutHostEtcdLink,
    CutGatewayEtcdLink,
    CutPageServerEtcdLink,
    /// Cuts a page server off from the object store only
    CutObjectStoreLink,
    /// Answers all or some requests to the object store with 403, 429, 500 or 503
    FailObjectStoreRequests,
    /// Answers all or some requests to the object store with 404, for longer than the retention
    HideObjects,
    /// Never answers some requests that the object store has received
    WithholdObjectStoreResponses,
    /// Changes bytes in the running server's WAL or replication slots, then swaps or kills it
    CorruptHostWal,
    KillStandby,
    PauseStandby,
    PauseStandbyHost,
    EraseStandbyHost,
    RollBackStandbyHost,
    PartitionStandbyHost,
    KillReplica,
    PauseReplica,
    /// Pauses the startup process of every replica, while their backends run
    PauseAllReplay,
    /// Pauses the agent of a replica, while its servers run
    PauseReplicaAgent,
    EraseReplicaHost,
    /// Cuts a replica's host off from all nodes but the gateways
    PartitionReplicaHost,
}

impl FaultKind {
    pub fn list_all() -> Vec<Self> {
        Self::value_variants().to_vec()
    }

    pub fn needs_namespaces(self) -> bool {
        self.is_partition() || self.is_gradual() || matches!(self, Self::FailFsyncs | Self::FailQuorumFsyncs)
    }

    pub fn needs_replicas(self) -> bool {
        use FaultKind::*;
        matches!(
            self,
            KillReplica | PauseReplica | PauseAllReplay | PauseReplicaAgent | EraseReplicaHost | PartitionReplicaHost
        )
    }

    pub fn needs_standby(self) -> bool {
        use FaultKind::*;
        matches!(
            self,
            KillStandby
                | PauseStandby
                | PauseStandbyHost
                | EraseStandbyHost
                | RollBackStandbyHost
                | PartitionStandbyHost
        )
    }

    /// Tells whether the fault must last longer: until free space or a cache is used up, or a rare request meets it.
    pub(super) fn is_gradual(self) -> bool {
        use FaultKind::*;
        matches!(
            self,
            FillHostDisk
                | FillLogDisk
                | FillAllLogDisks
                | FillAllPageServerDisks
                | DelayAllFsyncs
                | DelayObjectStore
                | DropObjectStoreResponses
                | FailObjectStoreRequests
                | HideObjects
                | WithholdObjectStoreResponses
                | DropEtcdResponses
        )
    }

    pub(super) fn is_partition(self) -> bool {
        use FaultKind::*;
        matches!(
            self,
            PartitionHost
                | PartitionHostFromControlPlane
                | PartitionHostFromLog
                | PartitionHostFromPageServers
                | PartitionGateway
                | CutHostEtcdLink
                | CutGatewayEtcdLink
                | CutPageServerEtcdLink
                | CutObjectStoreLink
                | PartitionNode
                | PartitionReplicaHost
                | PartitionStandbyHost
                | PartitionRandomLinks
        )
    }

    /// Tells whether every connection of a writer must outlast the fault.
    pub(super) fn spares_connections(self) -> bool {
        use FaultKind::*;
        matches!(
            self,
            SwapServer
                | OverloadHost
                | KillLogServer
                | PauseLogServer
                | RestartLogServer
                | KillPageServer
                | PausePageServer
                | RestartPageServer
                | InterruptSplit
                | KillController
                | PauseController
                | KillEtcdMember
                | PauseEtcdMember
                | KillReplica
                | PauseReplica
                | PauseAllReplay
                | KillStandby
                | PauseStandby
                | DelayObjectStore
                | DropObjectStoreResponses
        )
    }

    /// Tells whether commits must resume while the fault lasts, without an operator.
    pub(super) fn is_tolerated(self) -> bool {
        use FaultKind::*;
        !matches!(
            self,
            KillAllLogServers
                | LoseUnreplicatedWrites
                | LoseLogTail
                | EraseAllPageServers
                | PauseObjectStore
                | KillObjectStore
                | KillAllNodes
                | InterruptSwap
                | CombineFaults
                | CorruptJournal
                | FillHostDisk
                | FillAllLogDisks
                | DelayAllFsyncs
                | DelayObjectStore
                | DropObjectStoreResponses
                | FailObjectStoreRequests
                | HideObjects
                | WithholdObjectStoreResponses
                | DropEtcdResponses
                | PartitionRandomLinks
        )
    }
}
