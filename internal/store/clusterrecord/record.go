// Package clusterrecord is the register that says which cluster a bucket belongs to, and whether nodes may serve it.
// Commands change it. Nothing infers from a bucket's content whether it is an original or a copy.
package clusterrecord

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

const (
	// Key is the key of the register. Its objects are register.CopyKeys(Key).
	Key           = "cluster"
	recordVersion = 1
)

// State says what a bucket is used for. Nodes serve only StateActive.
type State string

const (
	// StateActive is the bucket of a running cluster.
	StateActive State = "active"
	// StateFrozen is the source of an unfinished `store promote`.
	StateFrozen State = "frozen"
	// StateRetired is a bucket that its cluster has left for good.
	StateRetired State = "retired"
	// StateMirror is the target of `store mirror`, or of an unfinished `store promote`.
	StateMirror State = "mirror"
	// StateRecovering is the bucket of an unfinished `cluster recover`.
	StateRecovering State = "recovering"
)

// Record is the content of the register.
type Record struct {
	Version int `json:"version"`
	// ClusterID is random. A promotion keeps it, and a recovery replaces it.
	ClusterID string `json:"cluster_id"`
	// StoreEpoch is 1 in a cluster's first bucket. Each promotion and recovery raises it.
	StoreEpoch uint64 `json:"store_epoch"`
	State      State  `json:"state"`
	// MinFormat is the format that a node must read.
	MinFormat int `json:"min_format"`
	// Nodes is sorted, and includes every node that has served since the record exists.
	Nodes []string `json:"nodes,omitempty"`
	// URLs lists the store URLs at which nodes may use this bucket.
	URLs []string `json:"urls,omitempty"`
	// Anchors is zero unless the bucket has been activated.
	Anchors Anchors `json:"anchors,omitzero"`
	// RewrittenAt is when a node last rewrote the record after the store had lost it, or 0.
	RewrittenAt chain.Time `json:"rewritten_at,omitempty"`
	// SuccessorURL is the target of the promotion that has frozen or retired this bucket, or empty.
	SuccessorURL string `json:"successor_url,omitempty"`
	// FormerClusterID is the cluster from whose mirror or copy this one was recovered, or empty.
	FormerClusterID string `json:"former_cluster_id,omitempty"`
	// Ancestors (format 6) has every cluster from which this one was recovered, oldest first. It accepts their tokens.
	Ancestors []string `json:"ancestors,omitempty"`
	// Encryption (format 6) is the setting of the node that started last. Commands upload with no weaker one.
	Encryption Encryption `json:"encryption,omitzero"`
}

// NewRecord returns the record of a new cluster, for Activate.
func NewRecord() Record { return Record{ClusterID: rand.Text(), StoreEpoch: 1} }

// NewMirrorRecord returns the record of a mirror of r's bucket.
func (r Record) NewMirrorRecord() Record {
	return Record{
		ClusterID: r.ClusterID, StoreEpoch: r.StoreEpoch, State: StateMirror, MinFormat: r.MinFormat,
		Ancestors: r.Ancestors, Encryption: r.Encryption,
	}
}

// NewPromotedRecord returns the record with which r's cluster continues in another bucket, for Activate.
func (r Record) NewPromotedRecord() Record {
	r.StoreEpoch++
	return r
}

// NewRecoveryRecord returns the record of a new cluster that is being made of r's bucket. r is zero if the bucket has none.
func (r Record) NewRecoveryRecord() Record {
	return Record{
		ClusterID: rand.Text(), StoreEpoch: max(r.StoreEpoch, 1) + 1, State: StateRecovering,
		MinFormat: max(r.MinFormat, formatgate.EvidenceFormat), FormerClusterID: r.ClusterID,
		Ancestors: r.listLineage(), Encryption: r.Encryption,
	}
}

// HasURL reports whether URLs has storeURL, in any spelling.
func (r Record) HasURL(storeURL string) bool {
	return slices.ContainsFunc(r.URLs, func(listed string) bool { return IsSameURL(listed, storeURL) })
}

// Stored is a Record and the state that Swap compares against. The zero value stands for a bucket without a valid record.
type Stored struct {
	Record
	value register.Value
	// hasUnknownField is set if a later release has added a field, which a rewrite would drop.
	hasUnknownField bool
}

// IsDegraded reports whether a copy of the register is missing or damaged. Heal repairs it.
func (s Stored) IsDegraded() bool { return len(s.value.Degraded) > 0 }

// IsLost reports whether err, a result of Read or Heal, shows that the bucket has no valid record.
func IsLost(err error) bool {
	return errors.Is(err, objectstore.ErrNotFound) || failure.IsDamage(err) && !errors.Is(err, objectstore.ErrUnreadable)
}

// Read returns the record, and needs only read access. It may be a change that only one copy holds yet.
func Read(ctx context.Context, store objectstore.Store) (Stored, error) {
	return decodeValue(register.Read(ctx, store, Key))
}

// Heal is Read, and commits the result. Use it before an irreversible action.
func Heal(ctx context.Context, store objectstore.Store) (Stored, error) {
	return decodeValue(register.Heal(ctx, store, Key))
}

func decodeValue(value register.Value, err error) (Stored, error) {
	stored := Stored{value: value}
	if err == nil {
		err = json.Unmarshal(value.Data, &stored.Record)
	}
	if err == nil && stored.Version != recordVersion {
		err = fmt.Errorf("%w %d, expected %d", chain.ErrUnsupportedVersion, stored.Version, recordVersion)
	}
	if err == nil && stored.State == StateActive && len(stored.URLs) == 0 {
		err = fmt.Errorf("%w: it is active, but lists no URL", chain.ErrMalformed)
	}
	if err != nil {
		return Stored{}, fmt.Errorf("read the cluster record: %w", err)
	}
	decoder := json.NewDecoder(bytes.NewReader(value.Data))
	decoder.DisallowUnknownFields()
	stored.hasUnknownField = decoder.Decode(new(Record)) != nil
	return stored, nil
}

// Create stores record in a bucket that has no valid one, and returns register.ErrConflict otherwise.
func Create(ctx context.Context, store objectstore.Store, record Record) (Stored, error) {
	return Swap(ctx, store, Stored{}, record)
}

// Swap replaces previous with next, or returns register.ErrConflict. After any error the change may still take effect.
func Swap(ctx context.Context, store objectstore.Store, previous Stored, next Record) (Stored, error) {
	if previous.hasUnknownField {
		return Stored{}, fmt.Errorf("the cluster record has a field of a later release: %w", chain.ErrUnsupportedVersion)
	}
	next.Version, next.MinFormat = recordVersion, max(next.MinFormat, formatgate.RecordFormat)
	next.Nodes = slices.Compact(slices.Sorted(slices.Values(next.Nodes)))
	data, err := json.Marshal(next)
	if err != nil {
		return Stored{}, err
	}
	value, err := register.Swap(ctx, store, Key, previous.value, data)
	if previous.value.Revision == 0 && IsLost(err) {
		value, err = register.Recreate(ctx, store, Key, register.Value{}, data) // Both copies exist, and are damaged.
	}
	if err != nil {
		return Stored{}, fmt.Errorf("write the cluster record: %w", err)
	}
	return Stored{Record: next, value: value}, nil
}

// Activate replaces previous with next as the active record of the bucket at storeURL, which
// becomes its only URL. It is the last step of a cluster's creation, promotion or recovery.
func Activate(ctx context.Context, store objectstore.Store, storeURL string, previous Stored, next Record) (Stored, error) {
	anchors, err := WriteAnchors(ctx, store)
	if err != nil {
		return Stored{}, err
	}
	// A copy whose anchors were written in the same second would pass for this bucket.
	if !contextutil.Sleep(ctx, time.Second) {
		return Stored{}, ctx.Err()
	}
	next.State, next.URLs, next.Anchors, next.SuccessorURL = StateActive, []string{storeURL}, anchors, ""
	return Swap(ctx, store, previous, next)
}
