package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/control/directory"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// ListingLifetime is how long a listing of the nodes serves placement and discovery.
	ListingLifetime = 30 * time.Second
	// recordLifetime limits how often the record of an unreachable node is read again.
	recordLifetime = 10 * time.Second
	// RefreshTimeout bounds a store read whose cached result can be used instead.
	RefreshTimeout = time.Second
	// ReadConcurrency bounds the requests of an operation that concerns every node.
	ReadConcurrency = 32
)

// Membership is this node's view of the fleet. It reads the store only on demand.
type Membership struct {
	// ClaimDormant has a node claim a dormant tenant. It is set before the first call of EnsureOwner.
	ClaimDormant func(context.Context, chain.TenantID) error
	// OnPeerTime, if set before the first probe, receives the wall clock of each other node that
	// answers one. The node read peerTime between sent and received. Calls may be concurrent.
	OnPeerTime func(node string, sent, received time.Time, peerTime chain.Time)
	// FormatGate is opened by a FormatUpgrade.
	FormatGate *formatgate.Gate
	// Directory finds the owners of tenants, and the addresses of the nodes whose records have not been read.
	Directory *directory.Directory

	store     objectstore.Store
	client    *peer.Client
	nodeID    string
	processID string
	registrar *registrar

	refreshing    atomic.Bool
	registerMutex contextutil.Mutex
	isRegistered  bool // guarded by registerMutex
	watchProbes   singleflight.Group
	recordRereads ReadLimiter
	// hasEndedRemoval is set from a registration that replaces a removed record until the next Join.
	hasEndedRemoval atomic.Bool
	// statusFunc is the argument of HandleProbes.
	statusFunc atomic.Pointer[func() Status]
	// lastProbedAt is when another node last probed this one.
	lastProbedAt atomic.Pointer[time.Time]

	mutex    sync.Mutex
	members  map[string]*Member
	ring     []string // this node first, then the others in cyclic hash order; replaced on change
	listedAt time.Time
}

// Member is what this node knows of a node.
type Member struct {
	Record Record // zero until read
	ReadAt time.Time
	// Status and ProbeErr are the result of the probe that ended at ProbedAt.
	Status   Status
	ProbeErr error
	ProbedAt time.Time
	// answeredAt is when the node last answered or sent a probe.
	answeredAt time.Time
	// UnansweredSince is the start of the first probe after the node's last answer, or zero.
	UnansweredSince time.Time
	LastReady       ReadyState
	lastReads       *readRun
}

// ReadyState is what the last probe that found a node ready has shown. It outlasts the node's process.
type ReadyState struct {
	Time     time.Time
	Replicas []string
}

// NewMembership returns the Membership of the node that self describes.
func NewMembership(store objectstore.Store, client *peer.Client, self Record) *Membership {
	membership := &Membership{
		FormatGate: new(formatgate.Gate), store: store, client: client, nodeID: self.Node, members: map[string]*Member{},
		processID: rand.Text(),
	}
	if client != nil {
		membership.processID = client.GetProcessID()
	}
	self.MaxFormat = formatgate.CurrentFormat
	membership.registrar = &registrar{membership: membership}
	membership.Directory = directory.New(self.Address, self.FailureDomain, client, membership.registrar)
	membership.CacheRecord(self)
	membership.lastProbedAt.Store(new(time.Now()))
	return membership
}

// Self returns this node's record.
func (m *Membership) Self() Record { return m.GetMember(m.nodeID).Record }

// Register applies change to this node's record and stores it. After its first success, it
// returns ErrNodeIDInUse instead of replacing the record of another process.
func (m *Membership) Register(ctx context.Context, change func(*Record)) (Record, error) {
	m.registerMutex.Lock()
	defer m.registerMutex.Unlock()
	record := m.Self()
	record.ProcessID = m.processID
	change(&record)
	record, err := writeRecord(ctx, m.store, record, func(stored Record) error {
		if stored.Removed {
			m.hasEndedRemoval.Store(true)
		}
		if m.isRegistered {
			return m.checkOwnRecord(stored)
		}
		return nil
	})
	if err == nil {
		m.isRegistered = true
		m.CacheRecord(record)
	}
	return record, err
}

// GetMember returns what is known of node, without I/O.
func (m *Membership) GetMember(node string) Member {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if known := m.members[node]; known != nil {
		return *known
	}
	return Member{}
}

// ListKnownNodes returns the ring: this node, and then the others that it has heard of, removed ones too.
func (m *Membership) ListKnownNodes() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.ring
}

// ListActiveNodes returns the ring without the other nodes that are known to be removed. Those accumulate for ever.
func (m *Membership) ListActiveNodes() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(m.ring), func(node string) bool {
		return node != m.nodeID && m.members[node].Record.Removed
	})
}

func (m *Membership) updateMember(node string, update func(*Member)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.members[node] == nil {
		m.members[node] = &Member{lastReads: new(readRun)}
		origin := xxh3.HashString(m.nodeID)
		index, _ := slices.BinarySearchFunc(m.ring, node, func(a, b string) int {
			return cmp.Compare(xxh3.HashString(a)-origin, xxh3.HashString(b)-origin)
		})
		m.ring = slices.Insert(slices.Clone(m.ring), index, node)
	}
	update(m.members[node])
}

// CacheRecord replaces the known record of its node.
func (m *Membership) CacheRecord(record Record) {
	m.updateMember(record.Node, func(known *Member) { known.Record, known.ReadAt = record, time.Now() })
}

// refreshRing lists the nodes unless a listing started within maxAge.
func (m *Membership) refreshRing(ctx context.Context, maxAge time.Duration) error {
	m.mutex.Lock()
	fresh := time.Since(m.listedAt) < maxAge
	if !fresh {
		m.listedAt = time.Now()
	}
	m.mutex.Unlock()
	if fresh {
		return nil
	}
	nodes, err := ListNodeIDs(ctx, m.store)
	for _, node := range nodes {
		m.updateMember(node, func(*Member) {})
	}
	return err
}

// LoadNodes returns the ring, refreshed if it is old and the store answers promptly. A slow listing serves later calls.
func (m *Membership) LoadNodes(ctx context.Context, maxAge time.Duration) []string {
	refreshed := make(chan struct{})
	go func() {
		defer close(refreshed)
		_ = m.refreshRing(context.WithoutCancel(ctx), maxAge) // A listing only adds candidates.
	}()
	select {
	case <-refreshed:
	case <-time.After(RefreshTimeout):
	case <-ctx.Done():
	}
	return m.ListKnownNodes()
}

// GetRecord returns the record of node. It is read again while the node is
// unreachable, in case its address has changed.
func (m *Membership) GetRecord(ctx context.Context, node string) (Record, error) {
	known := m.GetMember(node)
	if known.ReadAt.IsZero() {
		return m.reloadRecord(ctx, node)
	}
	mayBeOutdated := known.ProbeErr != nil || known.Record.Removed
	if mayBeOutdated && node != m.nodeID && time.Since(known.ReadAt) > recordLifetime && m.allowRecordReread(known.Record) {
		m.CacheRecord(known.Record)
		go func() { _, _ = m.reloadRecord(context.WithoutCancel(ctx), node) }()
	}
	return known.Record, nil
}

// allowRecordReread exempts from the limit a node for which gossip has another address.
func (m *Membership) allowRecordReread(record Record) bool {
	address, found := m.Directory.FindAddress(record.Node)
	return found && address.URL != record.URL || m.recordRereads.Allow(len(m.ListKnownNodes()))
}

func (m *Membership) reloadRecord(ctx context.Context, node string) (Record, error) {
	record, err := readRecord(ctx, m.store, node)
	if err == nil {
		m.CacheRecord(record)
	}
	return record, err
}

// FindNode returns the current record of node, an id that a user supplied.
func (m *Membership) FindNode(ctx context.Context, node string) (Record, error) {
	if !slices.Contains(m.ListKnownNodes(), node) {
		if err := m.refreshRing(ctx, 0); err != nil {
			return Record{}, err
		}
	}
	if !slices.Contains(m.ListKnownNodes(), node) {
		return Record{}, failure.Errorf(failure.NotFound, "node %q is not registered", node)
	}
	return ReadOrRebuildRecord(ctx, m.store, node)
}

// ListRecords returns every registered node that is not removed, in id order.
func (m *Membership) ListRecords(ctx context.Context) ([]Record, error) {
	nodes := slices.Sorted(slices.Values(m.LoadNodes(ctx, time.Second)))
	records := make([]Record, len(nodes))
	var group errgroup.Group
	group.SetLimit(ReadConcurrency)
	for index, node := range nodes {
		group.Go(func() (err error) {
			records[index], err = m.GetRecord(ctx, node)
			if failure.IsDamage(err) || failure.CodeOf(err) == failure.NotFound {
				records[index].Node, err = node, nil // The node rewrites its record when it starts.
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(records, func(record Record) bool { return record.Removed }), err
}
