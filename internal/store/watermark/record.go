// Package watermark stores the watermarks of all of an agent's tenants in one object. Each is a fact that stays
// true, so an outdated or lost object can only leave a time unresolved.
package watermark

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// maxEntryAge leaves the owner of a silent tenant the time to copy its watermark into the manifest.
	maxEntryAge  = 24 * time.Hour
	minEntrySize = len(chain.TenantID{}) + 11
)

var recordFormat = chain.Format{Name: "watermark record", Magic: "BBWM", Version: 1}

// Record has the latest watermark of each tenant.
type Record map[chain.TenantID]manifest.Watermark

func (r Record) findLatestTime() (latest chain.Time) {
	for _, entry := range r {
		latest = max(latest, entry.Time)
	}
	return latest
}

// Encode returns the stored form of r.
func (r Record) Encode() []byte {
	latest := r.findLatestTime()
	buffer := chain.AppendUvarints(recordFormat.EncodeHeader(), uint64(latest), uint64(len(r)))
	for _, id := range pack.SortTenants(r) {
		buffer = binary.BigEndian.AppendUint64(append(buffer, id[:]...), r[id].Checksum)
		buffer = chain.AppendUvarints(buffer, uint64(r[id].Txid), uint64(latest-r[id].Time), r[id].PeriodRevision)
	}
	return chain.AppendChecksum(buffer)
}

// Decode is the inverse of Record.Encode.
func Decode(data []byte) (Record, error) {
	body, err := recordFormat.DecodeEnvelope(data)
	if err != nil {
		return nil, err
	}
	decoder, record := chain.NewDecoder(body), Record{}
	latest := decoder.ReadTime()
	for range decoder.ReadCount(minEntrySize) {
		id := decoder.ReadTenantID()
		record[id] = manifest.Watermark{
			Checksum: decoder.ReadUint64(), Txid: chain.Txid(decoder.ReadUvarint()),
			Time: latest - decoder.ReadTime(), PeriodRevision: decoder.ReadUvarint(),
		}
	}
	if !decoder.IsComplete() {
		return nil, chain.ErrMalformed
	}
	return record, nil
}

// Read returns the record of agent. It is empty if the object is missing or damaged.
func Read(ctx context.Context, store objectstore.Store, agent string) (Record, error) {
	record, _, err := readVersion(ctx, store, agent)
	return record, err
}

func readVersion(ctx context.Context, store objectstore.Store, agent string) (record Record, etag string, _ error) {
	key := layout.Watermarks.FormatKey(agent)
	object, err := objectstore.GetValidated(ctx, store, key, func(data []byte) (err error) {
		record, err = Decode(data)
		return err
	})
	switch failure.CodeOf(err) {
	case failure.ObjectMissing:
		return Record{}, "", nil
	case failure.ObjectCorrupt:
		damaged, err := store.Head(ctx, key)
		return Record{}, damaged.ETag, err
	}
	return record, object.ETag, err
}

// Merge adds the later ones of added to the record of agent.
func Merge(ctx context.Context, store objectstore.Store, agent string, added Record) (err error) {
	const maxAttemptCount = 3
	for range maxAttemptCount {
		record, etag, readErr := readVersion(ctx, store, agent)
		if readErr != nil {
			return readErr
		}
		for id, entry := range added {
			record[id] = record[id].SelectLater(entry)
		}
		cutoff := added.findLatestTime().Add(-maxEntryAge)
		maps.DeleteFunc(record, func(id chain.TenantID, entry manifest.Watermark) bool {
			_, isAdded := added[id]
			return !isAdded && entry.Time < cutoff
		})
		_, err = store.Put(ctx, layout.Watermarks.FormatKey(agent), record.Encode(), objectstore.PutOptions{IfAbsent: etag == "", IfMatch: etag})
		if !errors.Is(err, objectstore.ErrPreconditionFailed) {
			break
		}
	}
	return err
}
