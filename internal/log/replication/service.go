// Package replication keeps a node's log on the disks of other nodes, and seals
// the log of an owner that failed. It drives the state machines of package
// protocol with log files, connections and the stream index.
package replication

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

const (
	// batchBytes bounds the frames in one message.
	batchBytes = 1 << 20
	// windowBytes bounds the frames sent to a replica and not yet fsynced there.
	windowBytes = 8 << 20

	minSuspectTimeout = protocol.SuspectTicks * time.Millisecond
)

// Options configures a Service.
type Options struct {
	NodeID    string
	Directory string
	// FS holds Directory. The default is vfs.OS.
	FS    vfs.FS
	Store objectstore.Store
	// Disk, if set, is the space of FS above DiskReserveBytes.
	Disk             *resource.Pool
	DiskReserveBytes int64
	// MaxRetainedBytes bounds the released frames that a replica copy keeps until they are compacted.
	MaxRetainedBytes int64
	// CompactedTxid, if set, makes a sealed copy stay until the pieces of its epoch end at or below that txid.
	CompactedTxid stream.CompactedTxidFunc
	// CheckIsCompacted, if set, fails unless the tenant's backup has position and needs no pack up to it.
	CheckIsCompacted func(ctx context.Context, tenant chain.TenantID, position chain.Position) error
	// Clock gives the time that a seal closes.
	Clock clock.Clock
	// TimeRecorder is that of stream.SealOptions.
	TimeRecorder *timerecord.Recorder
	// ReplicaCount is the number of other nodes that hold this node's log.
	ReplicaCount   int
	SuspectTimeout time.Duration
	// CommitInterval is the time between group commits under concurrent load. Zero adds no delay.
	CommitInterval time.Duration
	// Dial returns an authenticated connection that node passes to ServeConn.
	Dial func(ctx context.Context, node string) (net.Conn, error)
	// Candidates lists the nodes that may become replicas, preferred first. It must not block.
	Candidates func() []string
	// FindMisplacedReplica, if set, returns one of replicas to replace although it keeps up, or "". It must not block.
	FindMisplacedReplica func(replicas []string) string
	// OnSealed runs in its own goroutine once an epoch of which this node holds a replica copy is sealed.
	// silentSince is the time of the owner's last message. It is zero if the owner took
	// part in the seal, or has sent nothing to this process.
	OnSealed func(id chain.StreamID, epoch uint64, silentSince time.Time)
	// IsRemoved, if set, reports whether an operator has declared the machine of node gone.
	IsRemoved func(ctx context.Context, node string) bool
	// IsRunning, if set, reports whether node answers a call that does not need its disk.
	IsRunning func(ctx context.Context, node string) bool
	// WatchAddresses, if set, returns a function that fails if a message that one of nodes has
	// sent since the call may come from a replaced process.
	WatchAddresses func(ctx context.Context, nodes []string) (checkAddress func(node string) error)
	// OnNoQuorum, if set, receives the report of each recovery that fails with ErrNoQuorum. It must not block.
	OnNoQuorum func(Report)
}

// Service is the replication endpoint of one process.
type Service struct {
	options   Options
	ctx       context.Context // Ends when Run is cancelled.
	cancel    context.CancelFunc
	transport *transport
	workers   sync.WaitGroup

	mutex        sync.Mutex
	replicas     map[protocol.LogID]*replica
	sealedEpochs map[chain.StreamID]uint64

	ownMutex  sync.Mutex // Held while an own log is opened.
	ownCopies map[protocol.LogID]*ownCopy

	erasureLock contextutil.Mutex // Held while a quarantined file is rewritten.

	replyHandlers sync.Map // Message.Request to func(protocol.Message).

	isLeaving, isFrozen               atomic.Bool
	suspicionCount, writeFailureCount atomic.Uint64
}

// Stats holds the counters and gauges of a Service.
type Stats struct {
	CopyCount       int   // Replica copies of other nodes' logs.
	CopyBytes       int64 // Frame bytes in those copies.
	ConnectionCount int   // Outgoing connections.
	Suspicions      uint64
	WriteFailures   uint64
}

// NewService loads the replica copies in options.Directory. Run must follow.
func NewService(options Options) (*Service, error) {
	if options.NodeID == "" || options.ReplicaCount < 0 || options.SuspectTimeout < minSuspectTimeout {
		return nil, fmt.Errorf("replication needs a NodeID (got %q), a ReplicaCount of at least 0 (got %d) and a SuspectTimeout of at least %s (got %s)",
			options.NodeID, options.ReplicaCount, minSuspectTimeout, options.SuspectTimeout)
	}
	options.FS = vfs.OrOS(options.FS)
	s := &Service{
		options: options, replicas: map[protocol.LogID]*replica{},
		sealedEpochs: map[chain.StreamID]uint64{}, ownCopies: map[protocol.LogID]*ownCopy{},
	}
	names, err := listSubdirectories(options.FS, s.getReplicasDirectory())
	if err != nil {
		return nil, fmt.Errorf("list replica copies: %w", err)
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.transport = newTransport(s.ctx, options, s.receiveMessage, s.cancelGrace)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range names {
		if log, isValid := parseCopyName(name); isValid {
			if _, err := s.openReplica(log); err != nil {
				s.cancel()
				return nil, err
			}
		}
	}
	return s, nil
}

// Run returns nil after ctx ends and the leaders, replica copies and connections are closed.
func (s *Service) Run(ctx context.Context) error {
	<-ctx.Done()
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.closeLeaders()
	s.workers.Wait()
	return nil
}

// ServeConn answers the requests on an authenticated connection until it fails, then closes it.
func (s *Service) ServeConn(conn net.Conn) { s.transport.serveConn(conn, newSendQueue()) }

// Stats returns the current counters.
func (s *Service) Stats() Stats {
	stats := Stats{
		ConnectionCount: s.transport.countConnections(), Suspicions: s.suspicionCount.Load(),
		WriteFailures: s.writeFailureCount.Load(),
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, r := range s.replicas {
		if file := r.storage.file.Load(); file != nil {
			stats.CopyCount++
			stats.CopyBytes += file.Size()
		}
	}
	return stats
}

func (s *Service) receiveMessage(message protocol.Message, reply sendFunc) {
	switch message.Kind {
	case protocol.KindStatus, protocol.KindState, protocol.KindFrames:
		if handler, found := s.replyHandlers.Load(message.Request); found {
			handler.(func(protocol.Message))(message)
		}
	case protocol.KindSealed:
		s.recordSealed(message.Log)
	default:
		s.answerRequest(message, reply)
	}
}

func (s *Service) answerRequest(request protocol.Message, reply sendFunc) {
	isOwner := request.Log.Stream.Node == s.options.NodeID
	createsCopy := !isOwner && (request.Kind == protocol.KindAppend || request.Kind == protocol.KindFence)
	s.mutex.Lock()
	r, sealed := s.replicas[request.Log], s.isSealed(request.Log)
	var err error
	if r == nil && createsCopy && !sealed && s.ctx.Err() == nil {
		r, err = s.openReplica(request.Log)
	}
	if request.Kind == protocol.KindFence {
		s.notifyEarlierCopies(request.Log)
	}
	s.mutex.Unlock()
	switch {
	case err != nil:
		slog.Warn("a replication request stays unanswered", "error", err)
	case isOwner && !sealed:
		s.answerAsOwner(request, reply)
	case r != nil && !sealed:
		r.answerRequest(request, reply)
	case request.Kind == protocol.KindAppend:
		reply(request.NewReply(protocol.KindStatus, protocol.FlagFenced.When(sealed)))
	case request.Kind == protocol.KindRead:
		reply(answerRead(request, nil)...)
	default:
		reply(request.NewReply(protocol.KindState, protocol.FlagFenced.When(sealed)))
	}
}

// notifyEarlierCopies makes the copies of the epochs before log check their pieces. It requires s.mutex.
func (s *Service) notifyEarlierCopies(log protocol.LogID) {
	for id, r := range s.replicas {
		if id.Stream == log.Stream && id.Epoch < log.Epoch {
			r.workReady.Notify()
		}
	}
}

// cancelGrace lets the replicas of node's logs suspect it after the plain suspect timeout.
func (s *Service) cancelGrace(node string) {
	s.mutex.Lock()
	replicas := slices.Collect(maps.Values(s.replicas))
	s.mutex.Unlock()
	for _, r := range replicas {
		if r.log.Stream.Node == node {
			r.mutex.Lock()
			r.watcher.CancelGrace()
			r.mutex.Unlock()
		}
	}
}

// isSealed requires s.mutex.
func (s *Service) isSealed(log protocol.LogID) bool {
	epoch, found := s.sealedEpochs[log.Stream]
	return found && log.Epoch <= epoch
}

// recordSealed stops the leader, or retires the replica copies, of log and of earlier epochs.
func (s *Service) recordSealed(log protocol.LogID) {
	s.mutex.Lock()
	s.sealedEpochs[log.Stream] = max(s.sealedEpochs[log.Stream], log.Epoch)
	for id, r := range s.replicas {
		if s.isSealed(id) {
			r.cancel(errSealed)
		}
	}
	s.mutex.Unlock()
	s.dropOwnCopies(log)
}

func (s *Service) newTicker() *time.Ticker { return time.NewTicker(s.convertTicks(1)) }

func (s *Service) convertTicks(tickCount int) time.Duration {
	return time.Duration(tickCount) * (s.options.SuspectTimeout / protocol.SuspectTicks)
}

// generateNonce returns a nonzero random number.
func generateNonce() uint64 { return rand.Uint64() | 1 }
