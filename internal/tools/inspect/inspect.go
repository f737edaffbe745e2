// Package inspect decodes and validates any stored object, for operators.
package inspect

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"strings"

	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/mirrorindex"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/attempt"
	"bilberry.dev/bilberry/internal/store/auditstore"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/snapshot"
	"bilberry.dev/bilberry/internal/store/timerecord"
	"bilberry.dev/bilberry/internal/store/tokenlist"
	"bilberry.dev/bilberry/internal/store/watermark"
)

// Report describes one valid object. It never contains page content.
type Report struct {
	// Key is relative to the bucket.
	Key      string         `json:"key"`
	Kind     string         `json:"kind"`
	Size     int64          `json:"size"`
	Checksum chain.Checksum `json:"checksum"`
	// Revision and DegradedCopies are set for a record that is stored as two
	// copies. The other fields then describe the newest valid copy's content.
	Revision       uint64   `json:"revision,omitempty"`
	DegradedCopies []string `json:"degraded_copies,omitempty"`
	// Blocks is set for a segment or snapshot object, and Content for any other.
	Blocks  []Block `json:"blocks,omitempty"`
	Content any     `json:"content,omitempty"`
}

// Block describes one block of an object.
type Block struct {
	Offset int `json:"offset"`
	block.Block
	// Commits lists the transactions that end in a history block, or that a layer's table block holds.
	Commits []chain.Position `json:"commits,omitempty"`
	// RunCount and PatchCount describe a run block of a layer.
	RunCount   int `json:"run_count,omitempty"`
	PatchCount int `json:"patch_count,omitempty"`
	// Chunks is the content of a chunk list.
	Chunks []chain.ObjectRef `json:"chunks,omitempty"`
}

type decodeFunc func(*Report, []byte) error

// decoders has the decoder of each layout.Kind.Envelope.
var decoders = map[string]decodeFunc{
	"BBLK": decodeBlocks,
	"BBPK": decodePack,
	"BBRG": decodeWitness,
	"BBMA": decodeWith(manifest.DecodeArchive),
	"BBMF": decodeWith(manifest.Decode),
	"BBNM": decodeWith(manifest.DecodeBinding),
	"BBVB": decodeWith(catalog.DecodeVersionBound),
	"BBIX": decodeWith(pack.DecodeIndex),
	"BBTR": decodeWith(timerecord.DecodeRanges),
	"BBMI": decodeWith(mirrorindex.Decode),
	"BBRL": decodeWith(catalog.DecodeLeftovers),
	"BBAT": decodeWith(attempt.DecodeRecord),
	"BBWM": decodeWith(watermark.Decode),
	"BBAG": decodeWith(tokenlist.Decode),
	"BBAU": decodeWith(auditstore.Decode),
	"":     decodeWith(decodeJSON),
}

type format struct {
	kind       string
	isRegister bool
	decode     decodeFunc
}

// DescribeObject reads the object at key, which is relative to the bucket or to the
// store's prefix. A damaged object gives failure.ObjectMissing or failure.ObjectCorrupt.
func DescribeObject(ctx context.Context, store objectstore.Store, key string) (Report, error) {
	for _, candidate := range []string{strings.TrimPrefix(key, store.BucketKey("")), key} {
		kind, isKnown := layout.ClassifyKey(candidate)
		if !isKnown || kind == layout.Probe {
			continue
		}
		selected := format{kind: kind.Name, isRegister: kind.Mutability == layout.Register, decode: decoders[kind.Envelope]}
		if kind == layout.ClusterAnchor {
			selected.decode = func(*Report, []byte) error { return nil } // Only its time matters.
		}
		return selected.readObject(ctx, store, candidate)
	}
	return Report{}, failure.Errorf(failure.InvalidRequest,
		"key %q is not that of a segment, snapshot, pack, manifest, archive or index under prefix %q", key, store.BucketKey(""))
}

func (f format) readObject(ctx context.Context, store objectstore.Store, key string) (Report, error) {
	var report Report
	decode := func(data []byte) error {
		report = Report{Key: store.BucketKey(key), Kind: f.kind, Size: int64(len(data)), Checksum: chain.HashBytes(data)}
		return f.decode(&report, data)
	}
	if !f.isRegister {
		if _, err := objectstore.GetValidated(ctx, store, key, decode); err != nil || report.Blocks == nil {
			return report, err
		}
		return report, checkReference(ctx, store, key, report)
	}
	value, err := register.Read(ctx, store, strings.TrimSuffix(key, path.Ext(key)))
	if errors.Is(err, objectstore.ErrNotFound) {
		return Report{}, failure.NewMissing(key)
	}
	if err != nil {
		return Report{}, err
	}
	if err := decode(value.Data); err != nil {
		return Report{}, failure.NewCorrupt(key, err)
	}
	report.Revision = value.Revision
	for _, degraded := range value.Degraded {
		report.DegradedCopies = append(report.DegradedCopies, store.BucketKey(degraded))
	}
	return report, nil
}

// checkReference compares an object of blocks with its reference, because its blocks stay valid if it is
// truncated between two. An object that no readable manifest refers to has only its blocks checked.
func checkReference(ctx context.Context, store objectstore.Store, key string, report Report) error {
	var tenant chain.TenantID
	if tenant.UnmarshalText([]byte(strings.Split(key, "/")[1])) != nil {
		return nil
	}
	current, err := catalog.ReadManifest(ctx, store, tenant)
	if err != nil {
		return keepOutage(err)
	}
	for object, err := range verify.ListObjects(ctx, store, current.Manifest) {
		if err != nil {
			return keepOutage(err)
		}
		if object.Key == key && object.Checksum != report.Checksum {
			return failure.NewCorrupt(key, fmt.Errorf("it has %d bytes with checksum %s, expected %d bytes with checksum %s",
				report.Size, report.Checksum, object.Size, object.Checksum))
		}
	}
	return nil
}

func keepOutage(err error) error {
	if failure.CodeOf(err) == failure.Unavailable {
		return err
	}
	return nil
}

func decodeWith[T any](decode func([]byte) (T, error)) func(*Report, []byte) error {
	return func(report *Report, data []byte) (err error) {
		report.Content, err = decode(data)
		return err
	}
}

func decodePack(report *Report, data []byte) error {
	if _, isRepaired := pack.CutRepairTrailer(data); isRepaired {
		report.Kind = "repaired_pack"
		return nil
	}
	return decodeWith(pack.Decode)(report, data)
}

func decodeWitness(report *Report, data []byte) error {
	value, err := register.DecodeCopy(data)
	if err != nil {
		return err
	}
	report.Revision = value.Revision
	return decodeWith(manifest.Decode)(report, value.Data)
}

func decodeJSON(data []byte) (content json.RawMessage, err error) {
	err = json.Unmarshal(data, &content)
	return content, err
}

func decodeBlocks(report *Report, data []byte) error {
	for offset := 0; offset == 0 || offset < len(data); {
		described, err := describeBlock(data, offset)
		if err != nil {
			return fmt.Errorf("offset %d: %w", offset, err)
		}
		report.Blocks = append(report.Blocks, described)
		offset += described.Size
	}
	return nil
}

func describeBlock(data []byte, offset int) (Block, error) {
	parsed, err := block.Parse(data[offset:])
	if err != nil {
		return Block{}, err
	}
	described := Block{Offset: offset, Block: parsed}
	switch parsed.Kind {
	case block.History:
		var records []chain.Record
		records, err = segment.DecodeBlock(parsed)
		for _, record := range records {
			if record.Final {
				described.Commits = append(described.Commits, record.Position)
			}
		}
	case block.Runs:
		var runs []layer.Run
		runs, err = layer.DecodeRuns(parsed)
		for _, run := range runs {
			described.RunCount, described.PatchCount = described.RunCount+1, described.PatchCount+len(run.Patches)
		}
	case block.Transactions:
		var transactions []layer.Transaction
		transactions, err = layer.DecodeTransactions(parsed)
		for _, transaction := range transactions {
			described.Commits = append(described.Commits, transaction.Position)
		}
	case block.ChunkList:
		described.Chunks, err = snapshot.DecodeChunkList(data[offset:])
	default:
		_, err = parsed.AppendPayload(nil)
	}
	return described, err
}
