package timerecord

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// This file serves only a cluster that still has a node of format 4, which reads no range from a pack.

const writeConcurrency = 64

// WriteRecords adds times to the records of its tenants and of the node. It fails only if ctx ends.
func (r *Recorder) WriteRecords(ctx context.Context, times *pack.Times) error {
	records := times.Tenants
	r.mutex.Lock()
	if len(clock.OmitCovered(times.Writer, r.recordedWriterRanges)) > 0 {
		records = records.Merge(pack.TenantRanges{GetNodeRecordID(r.Node): times.Writer})
	}
	r.mutex.Unlock()
	var group errgroup.Group
	group.SetLimit(writeConcurrency)
	for id, ranges := range records {
		group.Go(func() error { return addRangesWithRetries(ctx, r.store, id, ranges) })
	}
	err := group.Wait()
	if err == nil && len(times.Writer) > 0 {
		r.mutex.Lock()
		r.recordedWriterRanges = times.Writer
		r.mutex.Unlock()
	}
	return err
}

func addRangesWithRetries(ctx context.Context, store objectstore.Store, id chain.TenantID, ranges []clock.UncertainRange) error {
	for isFirst := true; ; isFirst = false {
		err := AddRanges(ctx, store, id, ranges)
		if err == nil || failsEveryReader(err) {
			return nil
		}
		if isFirst && ctx.Err() == nil {
			slog.Error("recording uncertain commit times failed", "tenant_id", id.String(), "error", err)
		}
		if !contextutil.Sleep(ctx, outageRetryDelay) {
			return ctx.Err()
		}
	}
}

// AddRanges makes one attempt to add ranges to the record of tenant. It also rewrites a damaged register or witness.
func AddRanges(ctx context.Context, store objectstore.Store, tenant chain.TenantID, added []clock.UncertainRange) error {
	stored, err := readRecord(ctx, store, tenant, register.Heal)
	ranges := clock.MergeRanges(stored.listRanges(), added)
	if err == nil && !slices.Equal(ranges, stored.valueRanges) {
		write := register.Swap
		if stored.valueErr != nil && !errors.Is(stored.valueErr, objectstore.ErrNotFound) {
			write = register.Recreate
		}
		_, err = write(ctx, store, GetKey(tenant), stored.value, encodeRanges(ranges))
	}
	if err == nil && !slices.Equal(ranges, stored.witness.ranges) {
		// With this condition, a delayed request replaces no later witness.
		options := objectstore.PutOptions{IfAbsent: stored.witness.etag == "", IfMatch: stored.witness.etag}
		_, err = store.Put(ctx, GetWitnessKey(tenant), encodeRanges(ranges), options)
	}
	return err
}

func encodeRanges(ranges []clock.UncertainRange) []byte {
	body, _ := json.Marshal(ranges) // Every field is an integer.
	return chain.AppendChecksum(append(recordFormat.EncodeHeader(), body...))
}
