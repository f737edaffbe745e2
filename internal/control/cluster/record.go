// Package cluster finds nodes and tenants' owners, places tenants, and moves
// the tenants of a failed node to the others. It has no leader: every decision
// is a compare-and-swap in the store.
package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

const (
	recordPrefix  = "nodes/"
	recordVersion = 1
)

// Record is a node's registration. Only that node changes it.
type Record struct {
	Version int `json:"version"`
	peer.Address
	FailureDomain string `json:"failure_domain,omitempty"`
	Draining      bool   `json:"draining,omitempty"`
	// StreamNumber is at least the number of every stream that the node has created.
	StreamNumber uint64 `json:"stream_number"`
}

// Stream returns the node's newest stream.
func (r Record) Stream() chain.StreamID { return chain.StreamID{Node: r.Node, Number: r.StreamNumber} }

func getRecordKey(node string) string { return recordPrefix + node + "/index" }

func readRecord(ctx context.Context, store objectstore.Store, node string) (Record, error) {
	value, err := register.Read(ctx, store, getRecordKey(node))
	if errors.Is(err, objectstore.ErrNotFound) {
		return Record{}, failure.Errorf(failure.NotFound, "node %q is not registered", node)
	}
	if err != nil {
		return Record{}, fmt.Errorf("read the record of node %q: %w", node, err)
	}
	return decodeRecord(node, value.Data)
}

func decodeRecord(node string, data []byte) (record Record, err error) {
	if err = json.Unmarshal(data, &record); record.Version > recordVersion {
		err = fmt.Errorf("%w %d, expected %d", chain.ErrUnsupportedVersion, record.Version, recordVersion)
	} else if err == nil && (record.Version != recordVersion || record.Node != node) {
		err = fmt.Errorf("found version %d of node %q, expected version %d", record.Version, record.Node, recordVersion)
	}
	if err != nil {
		return Record{}, failure.NewCorrupt(register.CopyKeys(getRecordKey(node))[0], err)
	}
	return record, nil
}

// writeRecord stores record, never lowering the stored StreamNumber, and returns what it stored.
func writeRecord(ctx context.Context, store objectstore.Store, record Record) (Record, error) {
	key := getRecordKey(record.Node)
	record.Version = recordVersion
	previous, err := register.Heal(ctx, store, key)
	if failure.IsDamage(err) {
		// The record fences nothing, and a node finds its stream number again by skipping abandoned streams.
		previous, err = register.Value{}, store.Delete(ctx, register.CopyKeys(key)...)
	}
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return Record{}, err
	}
	stored, err := decodeRecord(record.Node, previous.Data) // An absent record is the zero Record.
	if errors.Is(err, chain.ErrUnsupportedVersion) {
		return Record{}, err
	}
	if record.StreamNumber = max(record.StreamNumber, stored.StreamNumber, 1); record == stored {
		return record, nil
	}
	data, err := json.Marshal(record)
	if err == nil {
		_, err = register.Swap(ctx, store, key, previous, data)
	}
	return record, err
}

func listNodeIDs(ctx context.Context, store objectstore.Store) (nodes []string, err error) {
	for object, err := range store.List(ctx, recordPrefix, "") {
		if err != nil {
			return nil, fmt.Errorf("list nodes: %w", err)
		}
		node, _, _ := strings.Cut(strings.TrimPrefix(object.Key, recordPrefix), "/")
		nodes = append(nodes, node)
	}
	return nodes, nil
}
