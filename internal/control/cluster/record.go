package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

const (
	recordVersion = 1
	// A version above recordVersion is the highest format that the node may have written. An earlier release
	// cannot rewrite such a record, so it never starts on data that it cannot read.
	upgradedRecordVersion = formatgate.CurrentFormat
	// streamLookahead is the number of consecutive absent indexes that ends the search for a node's streams.
	streamLookahead = 3
)

var recordPrefix = layout.NodeRecord.FormatKey()

// Record is a node's registration. Only that node changes it, except for Removed and the Version of an outdated node.
type Record struct {
	Version int `json:"version"`
	peer.Address
	FailureDomain string `json:"failure_domain,omitempty"`
	Draining      bool   `json:"draining,omitempty"`
	// StreamNumber is at least the number of every stream that the node has created.
	StreamNumber uint64 `json:"stream_number"`
	// CreatedStreamNumber is the number of a stream that the node is known to have created, so that
	// the loss of that stream's index is not mistaken for a creation that never happened.
	CreatedStreamNumber uint64 `json:"created_stream_number,omitempty"`
	// RegistrationID is chosen at random when the node first joins. It tells this cluster from
	// another whose nodes have the same ids.
	RegistrationID string `json:"registration_id,omitempty"`
	// ProcessID tells the registered process from a replaced one with the same URL. Releases before format 3 ignore it.
	ProcessID string `json:"process_id,omitempty"`
	// MaxFormat is the highest format that the node reads. Releases that read only format 1 omit it.
	MaxFormat int `json:"max_format,omitempty"`
	// Removed is set from an operator's declaration that the machine is gone until the node registers again.
	Removed bool `json:"removed,omitempty"`
}

// Stream returns the node's newest stream.
func (r Record) Stream() chain.StreamID { return chain.StreamID{Node: r.Node, Number: r.StreamNumber} }

func getRecordKey(node string) string { return layout.NodeRecord.FormatKey(node) }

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
	if err = json.Unmarshal(data, &record); record.Version > upgradedRecordVersion {
		err = fmt.Errorf("%w %d, expected %d", chain.ErrUnsupportedVersion, record.Version, upgradedRecordVersion)
	} else if err == nil && (record.Version < recordVersion || record.Node != node) {
		err = fmt.Errorf("found version %d of node %q, expected version %d", record.Version, record.Node, recordVersion)
	}
	if err != nil {
		return Record{}, failure.NewCorrupt(register.CopyKeys(getRecordKey(node))[0], err)
	}
	return record, nil
}

// writeRecord stores record, unless checkStored rejects the valid record that it would replace, and returns what
// it stored. It keeps the stored RegistrationID and the fields of later releases, and lowers no stream number.
func writeRecord(ctx context.Context, store objectstore.Store, record Record, checkStored func(Record) error) (Record, error) {
	key := getRecordKey(record.Node)
	previous, err := register.Heal(ctx, store, key)
	writeValue := register.Swap
	if failure.IsDamage(err) {
		// The record fences nothing, and findNewestStream restores what the node cannot know.
		writeValue = register.Recreate
	} else if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return Record{}, err
	}
	stored, err := decodeRecord(record.Node, previous.Data)
	switch {
	case errors.Is(err, chain.ErrUnsupportedVersion):
	case err == nil:
		err = checkStored(stored)
	default:
		previous.Data = nil
		stored.StreamNumber, err = findNewestStream(ctx, store, record.Node)
		stored.CreatedStreamNumber = stored.StreamNumber
	}
	if err != nil {
		return Record{}, err
	}
	record.Version = max(record.Version, stored.Version, recordVersion)
	record.StreamNumber = max(record.StreamNumber, stored.StreamNumber, 1)
	record.CreatedStreamNumber = max(record.CreatedStreamNumber, stored.CreatedStreamNumber)
	record.RegistrationID = cmp.Or(stored.RegistrationID, record.RegistrationID, rand.Text())
	if record == stored {
		return record, nil
	}
	data, err := encodeRecord(record, stored, previous.Data)
	if err == nil {
		_, err = writeValue(ctx, store, key, previous, data)
	}
	return record, err
}

// encodeRecord returns record with those fields of storedData that its decoded form, stored, lacks.
func encodeRecord(record, stored Record, storedData []byte) ([]byte, error) {
	if storedData == nil {
		return json.Marshal(record)
	}
	fields, storedErr := splitFields(json.RawMessage(storedData))
	knownFields, knownErr := splitFields(stored)
	newFields, newErr := splitFields(record)
	if err := errors.Join(storedErr, knownErr, newErr); err != nil {
		return nil, err
	}
	maps.DeleteFunc(fields, func(name string, _ json.RawMessage) bool { return knownFields[name] != nil })
	maps.Copy(fields, newFields)
	return json.Marshal(fields)
}

func splitFields(object any) (fields map[string]json.RawMessage, err error) {
	data, err := json.Marshal(object)
	if err == nil {
		err = json.Unmarshal(data, &fields)
	}
	return fields, err
}

// ReadOrRebuildRecord is readRecord, but describes a node whose record is lost by its streams, without a URL.
func ReadOrRebuildRecord(ctx context.Context, store objectstore.Store, node string) (Record, error) {
	record, readErr := readRecord(ctx, store, node)
	if !failure.IsDamage(readErr) && failure.CodeOf(readErr) != failure.NotFound {
		return record, readErr
	}
	number, err := findNewestStream(ctx, store, node)
	if err != nil || number == 0 {
		return Record{}, cmp.Or(err, readErr)
	}
	return Record{Address: peer.Address{Node: node}, StreamNumber: number, CreatedStreamNumber: number}, nil
}

// findNewestStream returns the number of the last stream of node of which an object remains, or 0.
// A listing may be stale, so the indexes after the last listed stream are read too.
func findNewestStream(ctx context.Context, store objectstore.Store, node string) (uint64, error) {
	newest := chain.StreamID{Node: node}
	prefix := path.Dir(path.Clean(newest.KeyPrefix())) + "/"
	for object, err := range store.List(ctx, prefix, "") {
		if err != nil {
			return 0, fmt.Errorf("list the streams of node %q: %w", node, err)
		}
		name, _, _ := strings.Cut(strings.TrimPrefix(object.Key, prefix), "/")
		if number, err := strconv.ParseUint(name, 10, 64); err == nil {
			newest.Number = max(newest.Number, number)
		}
	}
	for next := newest; next.Number < newest.Number+streamLookahead; {
		next.Number++
		switch _, err := register.Read(ctx, store, pack.IndexKey(next)); {
		case err == nil || failure.IsDamage(err):
			newest = next
		case !errors.Is(err, objectstore.ErrNotFound):
			return 0, err
		}
	}
	return newest.Number, nil
}

// ListNodeIDs returns the ids of the nodes that a listing of store finds, removed ones too.
func ListNodeIDs(ctx context.Context, store objectstore.Store) (nodes []string, err error) {
	for object, err := range store.List(ctx, recordPrefix, "") {
		if err != nil {
			return nil, fmt.Errorf("list nodes: %w", err)
		}
		node, _, _ := strings.Cut(strings.TrimPrefix(object.Key, recordPrefix), "/")
		if slices.Contains(register.CopyKeys(getRecordKey(node)), object.Key) && !isAlias(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes, nil
}
