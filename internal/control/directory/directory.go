// Package directory maps the names and ids of tenants to their owners, in the memory of the nodes.
//
// A key hashes to a shard, and a shard to three replicas in different failure domains. Owners register their
// tenants there, and the nodes learn of each other by gossip. An entry is a hint: the store decides every
// name, and an owner checks every request.
package directory

import (
	"context"
	"encoding/binary"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/singleflight"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/control/peer"
)

const (
	// shardCount gives each of 400 nodes about 30 shards, which keeps their loads within a factor of two.
	shardCount   = 4096
	replicaCount = 3
	// quorumSize replicas of a lookup include one of the quorumSize replicas of a registration.
	quorumSize = 2
	idPrefix   = "id:"
)

// State is what an owner reports of a tenant.
type State string

const (
	// Named is a live tenant that holds its name. It is found by that name and by its id.
	Named State = "named"
	// Unnamed is a tenant that is deleted or has lost its name. It is found by its id.
	Unnamed State = "unnamed"
	// Expired removes the entry.
	Expired State = "expired"
)

// Entry describes one tenant.
type Entry struct {
	Tenant chain.TenantID `json:"tenant"`
	Name   string         `json:"name"`
	State  State          `json:"state"`
	// OwnershipEpoch orders the entries of different owners, and Version those of one owner.
	OwnershipEpoch uint64 `json:"epoch"`
	// Owner and Version are set by Register.
	Owner   string `json:"owner"`
	Version int64  `json:"version"`
}

func (e Entry) supersedes(other Entry) bool {
	return e.OwnershipEpoch > other.OwnershipEpoch || e.OwnershipEpoch == other.OwnershipEpoch && e.Version >= other.Version
}

// Fleet is what a Directory needs of the cluster's membership.
type Fleet interface {
	// ListNodes returns the other nodes that are not removed. A URL is empty if it is unknown.
	ListNodes() []peer.Address
	// ObserveMember reports a node that gossip has shown to have started. It must not block.
	ObserveMember(peer.Address)
	// GetAddress returns the address of node.
	GetAddress(ctx context.Context, node string) (peer.Address, error)
	// MayServeTenants is false only if node is known to own no tenant.
	MayServeTenants(ctx context.Context, node string) bool
	// RegisterIndexedTenants registers the tenants that the store lists for node, and calls MarkRegistered if it read all.
	RegisterIndexedTenants(ctx context.Context, node string)
}

// Directory is one node's part of the directory: the entries of its shards, and the registrations of its tenants.
type Directory struct {
	node   string
	client *peer.Client
	fleet  Fleet
	// listLoading is the argument of HandlePeers.
	listLoading func() ([]Entry, error)

	// view is replaced under mutex.
	view        atomic.Pointer[view]
	viewChange  contextutil.Signal
	table       table
	collector   collector
	completions singleflight.Group
	// failedAt maps a node to the time.Time of its last failed call, until it answers one.
	failedAt sync.Map

	mutex sync.Mutex
	// self has no Generation, and lifetime is nil, until Run.
	self          member
	lifetime      context.Context
	startedAt     time.Time
	registrations map[chain.TenantID]Entry
	lastVersion   int64
	outboxes      map[string]*outbox
	delivery      contextutil.Broadcast
}

// New returns the Directory of the node at self. It stores no entry of another node until Run.
func New(self peer.Address, failureDomain string, client *peer.Client, fleet Fleet) *Directory {
	d := &Directory{
		node: self.Node, client: client, fleet: fleet, viewChange: contextutil.NewSignal(), table: newTable(),
		self:          member{Address: self, FailureDomain: failureDomain},
		registrations: map[chain.TenantID]Entry{}, outboxes: map[string]*outbox{},
	}
	d.view.Store(newView(map[string]member{self.Node: d.self}))
	return d
}

// HandlePeers answers the directories of other nodes. listLoading returns the tenants that this node is
// loading, with their ids and names, or an error while it does not know them all.
// An entry without a name is a tenant whose load has failed. It only keeps this node from counting as registered.
func (d *Directory) HandlePeers(server *peer.Server, listLoading func() ([]Entry, error)) {
	d.listLoading = listLoading
	gossipMethod.Handle(server, d.answerGossip)
	registerMethod.Handle(server, d.storeEntries)
	lookupMethod.Handle(server, d.answerLookup)
	collectMethod.Handle(server, d.answerCollection)
}

// FormatIDKey returns the key of a lookup by id. Every other key is a name, which contains no colon.
func FormatIDKey(id chain.TenantID) string { return idPrefix + id.String() }

// ParseIDKey is the inverse of FormatIDKey.
func ParseIDKey(key string) (id chain.TenantID, isID bool) {
	text, isID := strings.CutPrefix(key, idPrefix)
	isID = isID && id.UnmarshalText([]byte(text)) == nil
	return id, isID
}

type shard uint16

func getKeyShard(key string) shard {
	if id, isID := ParseIDKey(key); isID {
		return getIDShard(id)
	}
	return shard(xxh3.HashString(key) % shardCount)
}

func getIDShard(id chain.TenantID) shard {
	return shard(binary.BigEndian.Uint16(id[len(id)-2:]) % shardCount)
}

func (e Entry) getShards() [2]shard { return [2]shard{getKeyShard(e.Name), getIDShard(e.Tenant)} }

// NewTenantID returns an id with 116 random bits in the shard of name, so that one call to a replica registers both.
func NewTenantID(name string) chain.TenantID {
	id := chain.NewTenantID()
	suffix := id[len(id)-2:]
	binary.BigEndian.PutUint16(suffix, binary.BigEndian.Uint16(suffix)&^(shardCount-1)|uint16(getKeyShard(name)))
	return id
}
