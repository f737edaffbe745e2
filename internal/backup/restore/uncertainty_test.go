package restore

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/timerecord"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

const (
	// modelTick is the unit of every time in a timeModel. Commits are up to two ticks apart.
	modelTick           = time.Millisecond
	modelCommitCount    = 24
	modelMaxOffsetTicks = 12
)

// timeModel is a tenant with random uncertain ranges, of whose commits a prefix is published and a shorter one expired.
type timeModel struct {
	*fixture
	ranges []clock.UncertainRange
	// firstTxid is the state at the tenant's creation.
	firstTxid, publishedTxid chain.Txid
	closedTime               chain.Time
}

func drawTicks(random *rand.Rand, maxCount int) time.Duration {
	return time.Duration(random.IntN(maxCount+1)) * modelTick
}

// newTimeModel returns nil if the drawn history has a commit at its creation time, which no node assigns.
func newTimeModel(t *testing.T, seed uint64) *timeModel {
	random, history := rand.New(rand.NewPCG(seed, 0)), historytest.New(seed, 512, 1)
	commitRows := func(count int) {
		for range count {
			history.Commit(1, 1)
		}
	}
	commitRows(random.IntN(2) * 3)
	model := &timeModel{fixture: newFixture(t, memstore.New(), history), firstTxid: history.GetHead().Txid}
	m := model.manifest
	commitRows(modelCommitCount)
	if m.CreatedAt = model.getPosition(model.firstTxid+1).Time - 1; m.CreatedAt < m.Compacted.Time {
		return nil
	}
	if model.firstTxid > 0 {
		m.Horizon.Time = m.CreatedAt
	}
	model.publishedTxid = model.firstTxid + modelCommitCount/2 + chain.Txid(random.IntN(modelCommitCount/2))
	baseTxid := model.firstTxid + 1 + chain.Txid(random.IntN(modelCommitCount/4))
	model.shipPack(model.firstTxid, model.publishedTxid)
	model.closedTime = model.getPosition(model.publishedTxid+1).Time - 1
	model.putPack(pack.NewBody(), model.closedTime)
	model.addSegment(baseTxid, false)
	model.startGeneration(baseTxid)
	switch base := model.getPosition(baseTxid); random.IntN(3) {
	case 0:
		m.Generations, m.Horizon = m.Generations[1:], manifest.Horizon{Time: base.Time, Txid: base.Txid}
	case 1:
		m.Horizon = manifest.Horizon{Time: base.Time, Txid: model.findTxidAt(base.Time)}
	}
	model.saveManifest()

	for range random.IntN(4) {
		first := model.getPosition(model.firstTxid).Time.Add(drawTicks(random, modelCommitCount) - 3*modelTick)
		next := clock.UncertainRange{First: first, Last: first.Add(drawTicks(random, modelCommitCount/2))}
		next.Offset = (modelTick + drawTicks(random, modelMaxOffsetTicks-1)) * time.Duration(random.IntN(2)*2-1)
		if random.IntN(2) == 0 {
			next.Until = next.Last.Add(max(next.Offset, 0))
		}
		require.NoError(t, timerecord.AddRanges(t.Context(), model.store, m.Tenant, []clock.UncertainRange{next}))
	}
	var err error
	model.ranges, err = timerecord.ReadRanges(t.Context(), model.store, m.Tenant)
	require.NoError(t, err)
	return model
}

// boundTrueTime returns the earliest and the latest true time that the ranges allow for commitTime.
func (m *timeModel) boundTrueTime(commitTime chain.Time) (earliest, latest chain.Time) {
	earliest, latest = commitTime, commitTime
	for _, uncertain := range m.ranges {
		if moved := commitTime.Add(uncertain.Offset); uncertain.First <= commitTime && commitTime <= uncertain.Last {
			earliest, latest = min(earliest, moved), max(latest, moved)
		}
	}
	return earliest, latest
}

// listTrueAnswers returns each txid that is the last commit at or before limit for some ordered true times.
// It includes the expired and the unpublished commits.
func (m *timeModel) listTrueAnswers(limit chain.Time) (answers []chain.Txid) {
	for answer := m.firstTxid; answer <= m.GetHead().Txid; answer++ {
		isPossible := true
		for txid := m.firstTxid + 1; txid <= m.GetHead().Txid; txid++ {
			earliest, latest := m.boundTrueTime(m.getPosition(txid).Time)
			isPossible = isPossible && (txid <= answer && earliest <= limit || txid > answer && latest > limit)
		}
		if isPossible {
			answers = append(answers, answer)
		}
	}
	return answers
}

// mayGainCandidate reports whether any commit time after the closed time may really be at or before limit.
func (m *timeModel) mayGainCandidate(limit chain.Time) bool {
	return slices.ContainsFunc(m.ranges, func(late clock.UncertainRange) bool {
		return late.Last > m.closedTime && max(late.First, m.closedTime+1).Add(late.Offset) <= limit
	})
}

// checkTimestamp returns the kind of answer that reader gives for limit.
func (m *timeModel) checkTimestamp(reader *Reader, limit chain.Time) (kind string) {
	t, answers := m.t, m.listTrueAnswers(limit)
	position, err := reader.Resolve(t.Context(), chain.AtTime(limit))
	_, latestCreationTime := m.boundTrueTime(m.manifest.CreatedAt)
	if err == nil {
		require.False(t, position.Txid == m.firstTxid && m.manifest.CreatedAt <= limit && limit < latestCreationTime,
			"the tenant may not have existed")
		require.Equal(t, []chain.Txid{position.Txid}, answers, limit)
		return "exact"
	}
	refusal, oldest := failure.From(err), m.manifest.OldestBase()
	switch refusal.Code {
	case failure.NotBackedUp:
		require.Greater(t, limit, m.closedTime)
		return "not backed up"
	case failure.PointExpired:
		firstTime := max(oldest.Time, m.manifest.Horizon.Time)
		require.Less(t, limit, firstTime)
		if earliest, _ := m.boundTrueTime(m.manifest.CreatedAt); firstTime <= m.manifest.CreatedAt {
			require.Less(t, limit, earliest, "the tenant may have existed")
		}
		return "expired"
	}
	require.Equal(t, failure.TimestampUncertain, refusal.Code, err)
	require.NotEmpty(t, m.ranges, err)
	firstAnswer, lastAnswer := slices.Min(answers), slices.Max(answers)
	toTxid := chain.Txid(math.MaxUint64)
	if refusal.ToTxid != nil {
		toTxid = *refusal.ToTxid
	}
	require.True(t, *refusal.FromTxid <= firstAnswer && lastAnswer <= toTxid, "expected txids %d: %v", answers, err)

	// The candidates are no wider than the ranges require.
	if kind = "uncertain"; firstAnswer < oldest.Txid {
		kind = "expired candidate"
	} else {
		require.Equal(t, firstAnswer, *refusal.FromTxid, err)
	}
	if refusal.ToTxid == nil {
		require.True(t, lastAnswer >= m.publishedTxid && m.mayGainCandidate(limit), err)
		return "unpublished candidate"
	}
	require.Equal(t, lastAnswer, toTxid, err)
	if limit < latestCreationTime {
		return "before creation"
	}
	require.Greater(t, len(answers), 1, err)
	return kind
}

func TestTimestampIsExactOrNamesEveryTxidThatTrueTimeAllows(t *testing.T) {
	t.Parallel()
	kindCounts := map[string]int{}
	for seed := range uint64(400) {
		model := newTimeModel(t, seed)
		if model == nil {
			continue
		}
		reader, limit := model.openReader(), model.manifest.CreatedAt.Add(-modelMaxOffsetTicks*modelTick)+1
		for ; limit <= model.GetHead().Time; limit = limit.Add(modelTick / 2) {
			kindCounts[model.checkTimestamp(reader, limit)]++
		}
	}
	require.Len(t, kindCounts, 7, "expected every kind of answer")
}

func TestTimestampThatMayPrecedeTheCreationOfAnIdleTenantIsUncertain(t *testing.T) {
	t.Parallel()
	const pauseDuration = 8 * time.Second
	f := newFixture(t, memstore.New(), historytest.New(1, 512, 1))
	createdAt := f.GetHead().Time
	f.manifest.CreatedAt = createdAt
	f.putPack(pack.NewBody(), createdAt.Add(2*pauseDuration))
	f.saveManifest()
	early := clock.UncertainRange{First: createdAt, Last: createdAt, Offset: pauseDuration}
	require.NoError(t, timerecord.AddRanges(t.Context(), f.store, f.manifest.Tenant, []clock.UncertainRange{early}))

	_, err := f.openReader().Resolve(t.Context(), chain.AtTime(createdAt.Add(pauseDuration/2)))
	require.Equal(t, failure.TimestampUncertain, failure.CodeOf(err), err)
	position, err := f.openReader().Resolve(t.Context(), chain.AtTime(createdAt.Add(pauseDuration)))
	require.NoError(t, err)
	require.Equal(t, f.GetHead(), position)
}
