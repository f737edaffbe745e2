package restore

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/stopmarker"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// sealStream ends the owner's stream at closedTime, with a loss if isLossy, and returns the key of the seal.
func (f *fixture) sealStream(closedTime chain.Time, isLossy bool) string {
	slot := pack.ID{Epoch: 1, Sequence: f.index.Mark + 1}
	key := f.putPack(pack.NewBody(), 0)
	if f.index.State = pack.StateSealed; isLossy {
		f.index.RecordLoss(pack.Loss{Slot: slot, EndTime: closedTime}, nil)
	}
	f.index.ClosedTime = closedTime
	f.saveIndex()
	return key
}

func (f *fixture) addGap(head chain.Position, endTime chain.Time, key string) manifest.Gap {
	survivor, err := f.openReader().FindLastReadable(f.t.Context(), head)
	require.NoError(f.t, err)
	gap := manifest.NewGap(survivor, manifest.Head{Position: head, ClosedTime: head.Time + 5}, endTime, key)
	f.manifest.AddGap(gap, 1, "generation-after-"+endTime.String(), endTime)
	f.saveManifest()
	return gap
}

func (f *fixture) requireRestoredAs(point chain.Point, expected chain.Position) {
	result, err := f.openReader().Verify(f.t.Context(), point, Options{})
	require.NoError(f.t, err)
	require.Equal(f.t, expected, result.Position)
}

func TestPointsAfterALossFailBeforeAndAfterItsGapIsCommitted(t *testing.T) {
	t.Parallel()
	f, _ := newSmallFixture(t)
	f.shipPack(0, 10)
	head := f.getPosition(10)
	f.putPack(pack.NewBody(), head.Time+5)
	endTime := f.GetHead().Time
	key := f.sealStream(endTime, true)
	requireGap := func() {
		f.requireExactTxids(0, 10)
		f.requireExact(chain.AtTime(head.Time+5), 10)
		for _, point := range []chain.Point{chain.AtTxid(11), chain.AtTxid(20), chain.AtTime(head.Time + 6), chain.AtTime(endTime)} {
			require.Contains(t, f.requireFailure(point, failure.ObjectMissing, key), "was accepted")
		}
	}
	requireGap()
	require.Contains(t, f.requireExact(chain.Point{}, 10).Warnings[0], "may be lost")

	first := f.addGap(head, endTime, key)
	requireGap()
	require.Equal(t, head.Checksum, first.Base.Checksum)
	f.requireRestoredAs(chain.Point{}, first.Base)
	f.requireRestoredAs(chain.AtTime(first.Base.Time), first.Base)

	second := f.addGap(first.Base, endTime.Add(time.Hour), key)
	requireGap()
	f.requireFailure(chain.AtTxid(first.Base.Txid+1), failure.ObjectMissing, key)
	f.requireRestoredAs(chain.AtTxid(first.Base.Txid), first.Base)
	f.requireRestoredAs(chain.Point{}, second.Base)
}

func TestGapStartsAtTheFirstLostPack(t *testing.T) {
	t.Parallel()
	f, store := newSmallFixture(t)
	f.shipPack(0, 4)
	f.shipPack(4, 7)
	lostKey := f.shipPack(7, 10)
	f.shipPack(10, 20)
	f.startGeneration(15)
	require.NoError(t, store.Damage(lostKey, memstore.DamageDelete))
	f.sealStream(f.GetHead().Time, true)

	gap := f.addGap(f.getPosition(20), f.GetHead().Time, lostKey)
	require.Equal(t, f.getPosition(7), gap.Parent)
	f.requireRestoredAs(chain.Point{}, gap.Base)
	f.requireExact(chain.AtTime(f.getPosition(7).Time-1), 6)
	f.requireExact(chain.AtTime(f.getPosition(7).Time), 7)
	for _, txid := range []chain.Txid{8, 15, 20} {
		f.requireFailure(chain.AtTxid(txid), failure.ObjectMissing, lostKey)
		f.requireFailure(chain.AtTime(f.getPosition(txid).Time), failure.ObjectMissing, lostKey)
	}
}

func TestMissingUnconfirmedPackBoundsCompletenessAndIsNamed(t *testing.T) {
	t.Parallel()
	f, store := newSmallFixture(t)
	f.shipPack(0, 10)
	key := f.shipPack(10, 20)
	require.NoError(t, store.Damage(key, memstore.DamageDelete))

	f.requireExact(chain.Point{}, 10)
	completeness, err := f.openReader().FindCompleteness(t.Context())
	require.NoError(t, err)
	require.Equal(t, Completeness{Through: f.getPosition(10).Time - 1}, completeness)
	f.requireFailure(chain.AtTxid(11), failure.NotBackedUp, key)
	f.requireFailure(chain.AtTime(f.getPosition(11).Time), failure.NotBackedUp, key)
}

// storeWithWriteTime reports writeTime, by the store's clock, as the time at which each object was written.
type storeWithWriteTime struct {
	objectstore.Store
	writeTime chain.Time
}

func (s storeWithWriteTime) Head(ctx context.Context, key string) (objectstore.ObjectInfo, error) {
	info, err := s.Store.Head(ctx, key)
	info.LastModified = s.writeTime.AsTime()
	return info, err
}

func TestTimeSinceASealResolvesOnlyAsFarAsBothClocksProve(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	for _, isLossy := range []bool{false, true} {
		f, _ := newSmallFixture(t)
		f.shipPack(0, 20)
		sealTime := f.GetHead().Time
		f.sealStream(sealTime, isLossy)
		f.store = storeWithWriteTime{f.store, sealTime}
		resolve := func(localElapsed, storeElapsed, elapsed time.Duration) error {
			reader := f.openReader()
			reader.UseClocks(Clocks{
				Local: func() chain.Time { return sealTime.Add(localElapsed) },
				Store: func() chain.Time { return sealTime.Add(storeElapsed) },
			})
			_, err := f.restorePoint(reader, chain.AtTime(sealTime.Add(elapsed)), 20)
			return err
		}
		require.Equal(t, isLossy, resolve(day, day, day-10*time.Second) != nil)
		require.Error(t, resolve(day, day, day))
		require.Error(t, resolve(2*day, day, day+time.Hour))
		require.Error(t, resolve(day, 2*day, day+time.Hour))
	}
}

// A node that starts alone follows the store's clock, so its next commit may have that time.
func TestTimeSinceASealDoesNotResolveBeyondTheStoreClock(t *testing.T) {
	t.Parallel()
	f, _ := newSmallFixture(t)
	f.shipPack(0, 20)
	sealTime := f.GetHead().Time
	f.sealStream(sealTime, false)
	writeTime := sealTime.Add(-10 * time.Minute)
	f.store = storeWithWriteTime{f.store, writeTime}
	storeTime := writeTime.Add(time.Hour)
	reader := f.openReader()
	reader.UseClocks(Clocks{
		Local: func() chain.Time { return sealTime.Add(time.Hour) },
		Store: func() chain.Time { return storeTime },
	})
	completeness, err := reader.FindCompleteness(t.Context())
	require.NoError(t, err)
	require.Equal(t, Completeness{Through: storeTime.Add(-sealedTimeMargin), IsSealed: true}, completeness)
}

func TestTimeSinceASealIncludesTheCommitsOfALaterOwner(t *testing.T) {
	t.Parallel()
	f, _ := newSmallFixture(t)
	f.shipPack(0, 10)
	sealTime := f.getPosition(10).Time
	f.sealStream(sealTime, false)
	f.store = storeWithWriteTime{f.store, sealTime}
	reader, readClock := f.openReader(), func() chain.Time { return f.GetHead().Time.Add(time.Hour) }
	reader.UseClocks(Clocks{Local: readClock, Store: readClock})

	f.changeOwner(10)
	f.shipPack(10, 20)
	_, err := f.restorePoint(reader, chain.AtTime(f.getPosition(15).Time), 15)
	require.NoError(t, err)
}

func TestTimeSinceASealDoesNotResolveIfTheManifestIsLost(t *testing.T) {
	t.Parallel()
	f, _ := newSmallFixture(t)
	f.shipPack(0, 10)
	sealTime := f.getPosition(10).Time
	f.sealStream(sealTime, false)
	f.store = storeWithWriteTime{f.store, sealTime}
	reader, readClock := f.openReader(), func() chain.Time { return f.GetHead().Time.Add(time.Hour) }
	reader.UseClocks(Clocks{Local: readClock, Store: readClock})

	f.changeOwner(10)
	f.shipPack(10, 20)
	f.deleteManifest()
	_, err := reader.Resolve(t.Context(), chain.AtTime(f.GetHead().Time))
	require.Equal(t, failure.ObjectMissing, failure.CodeOf(err), err)
	require.Equal(t, getManifestKey(f.manifest.Tenant), failure.From(err).Key)
}

func TestLatestPointOfAForgottenAttachmentDoesNotResolveIfTheManifestIsLost(t *testing.T) {
	t.Parallel()
	f, _ := newSmallFixture(t)
	f.shipPack(0, 10)
	reader := f.openReader()
	f.addSegment(10, false)
	delete(f.index.Tenants, f.manifest.Tenant)
	f.saveIndex()
	f.deleteManifest()
	_, err := reader.Resolve(t.Context(), chain.Point{})
	require.Equal(t, failure.ObjectMissing, failure.CodeOf(err), err)
	require.Equal(t, getManifestKey(f.manifest.Tenant), failure.From(err).Key)
}

func (f *fixture) deleteManifest() {
	for _, key := range register.CopyKeys(catalog.ManifestKey(f.manifest.Tenant)) {
		require.NoError(f.t, f.store.Delete(f.t.Context(), key))
	}
}

func TestTimestampInAGapThatAFastClockExtendedIsUncertain(t *testing.T) {
	t.Parallel()
	f, store := newSmallFixture(t)
	f.shipPack(0, 10)
	head := f.getPosition(10)
	endTime := head.Time.Add(time.Hour)
	key := f.sealStream(endTime, true)
	gap := f.addGap(head, endTime, key)
	late := clock.UncertainRange{First: head.Time.Add(time.Minute), Last: gap.Base.Time, Offset: -time.Minute}
	require.NoError(t, timerecord.AddRanges(t.Context(), store, f.manifest.Tenant, []clock.UncertainRange{late}))

	_, err := f.openReader().Verify(t.Context(), chain.AtTime(endTime.Add(-time.Second)), Options{})
	require.Equal(t, failure.TimestampUncertain, failure.CodeOf(err), err)
	require.Equal(t, head.Txid, *failure.From(err).FromTxid)
	require.Equal(t, gap.Base.Txid, *failure.From(err).ToTxid)
	require.ErrorContains(t, err, "are lost")
	f.requireFailure(chain.AtTime(endTime.Add(-2*time.Minute)), failure.ObjectMissing, key)
}

func TestRolledBackIndexOfAFormerOwnerIsNamed(t *testing.T) {
	t.Parallel()
	f, store := newSmallFixture(t)
	f.shipPack(0, 4)
	f.changeOwner(4)
	formerOwner := f.manifest.Owner
	f.shipPack(4, 7)
	// The stored index precedes both packs, so the stream appears to end at the absent one.
	require.NoError(t, store.Delete(t.Context(), f.shipPack(7, 10)))
	f.changeOwner(10)
	f.shipPack(10, 15)
	f.changeOwner(15)

	f.requireExactTxids(0, 7)
	for _, point := range []chain.Point{chain.AtTxid(8), chain.AtTxid(15), chain.AtTime(f.getPosition(9).Time)} {
		f.requireFailure(point, failure.ObjectMissing, getIndexKey(formerOwner))
	}
}

func TestTimestampWhoseUncertaintyReachesBackIntoAGapIsUncertain(t *testing.T) {
	t.Parallel()
	f, store := newSmallFixture(t)
	f.shipPack(0, 10)
	head := f.getPosition(10)
	endTime := head.Time.Add(time.Hour)
	gap := f.addGap(head, endTime, f.sealStream(endTime, true))
	early := clock.UncertainRange{First: head.Time.Add(time.Minute), Last: gap.Base.Time, Offset: 5 * time.Second}
	require.NoError(t, timerecord.AddRanges(t.Context(), store, f.manifest.Tenant, []clock.UncertainRange{early}))

	_, err := f.openReader().Verify(t.Context(), chain.AtTime(gap.Base.Time), Options{})
	require.Equal(t, failure.TimestampUncertain, failure.CodeOf(err), err)
	require.Equal(t, head.Txid, *failure.From(err).FromTxid)
	require.Equal(t, gap.Base.Txid, *failure.From(err).ToTxid)
}

func TestTimeSinceACleanStopResolvesInACopyOfTheBucket(t *testing.T) {
	t.Parallel()
	f, _ := newSmallFixture(t)
	f.shipPack(0, 20)
	sealTime, owner := f.GetHead().Time, f.manifest.Owner.Stream
	f.sealStream(sealTime, false)
	now := sealTime.Add(time.Hour)
	f.store = storeWithWriteTime{f.store, now}
	for marker, expected := range map[stopmarker.Marker]chain.Time{
		{Number: owner.Number, Epoch: 1}:                         now.Add(-sealedTimeMargin),
		{Number: owner.Number, Epoch: 1, StoreLead: time.Minute}: now.Add(-time.Minute - sealedTimeMargin),
		{Number: owner.Number + 1, Epoch: 1}:                     sealTime,
	} {
		require.NoError(t, stopmarker.Write(t.Context(), f.store, owner.Node, marker))
		reader, readClock := f.openReader(), func() chain.Time { return now }
		reader.UseClocks(Clocks{Local: readClock, Store: readClock})
		completeness, err := reader.FindCompleteness(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, completeness.Through, "%+v", marker)
	}
}
