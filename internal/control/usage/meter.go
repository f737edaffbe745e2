package usage

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/control/audit"
)

const (
	// measureTimeout bounds the measurement of sizes, and appendTimeout the wait for the second copy of a record.
	measureTimeout     = time.Second
	appendTimeout      = 2 * time.Second
	measureConcurrency = 16
)

// Appender is the part of an audit.Log that a Meter uses.
type Appender interface {
	AppendRecord(ctx context.Context, record adminapi.AuditRecord, priority audit.Priority) error
}

// Meter collects the usage of the tenants of one process. It is safe for concurrent use.
type Meter struct {
	Clock                  clock.Clock
	Checkpoints, Summaries Appender
	// ListAccounts returns those of the tenants that the node owns.
	ListAccounts func() []*Account

	mutex   sync.Mutex
	changed []*Account
	// dueTime, if not zero, is the time on the monotonic clock from which Run writes a checkpoint.
	dueTime time.Time

	// checkpointLock guards the following fields. A write of lastCheckpoint also holds mutex.
	checkpointLock contextutil.Mutex
	process        string
	// lastCheckpoint keeps a clock that steps back from adding to an hour that has its summary.
	lastCheckpoint, listedDay chain.Time
	hours                     map[chain.Time]*openHour
}

// openHour is an hour that has no summary yet.
type openHour struct {
	sums        entrySums
	isAnnounced bool
}

func (m *Meter) enqueueAccount(account *Account) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.changed = append(m.changed, account)
}

func (m *Meter) scheduleCheckpoint(delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if dueTime := time.Now().Add(delay); m.dueTime.IsZero() || dueTime.Before(m.dueTime) {
		m.dueTime = dueTime
	}
}

// isCheckpointDue is also true in each new hour, which may end a summary or a sizeInterval.
func (m *Meter) isCheckpointDue() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isNewHour := truncateTime(m.Clock.Now(), summaryInterval) > m.lastCheckpoint
	return isNewHour || !m.dueTime.IsZero() && !time.Now().Before(m.dueTime)
}

// Run writes checkpoints until ctx ends. A node whose tenants are idle writes one a day.
func (m *Meter) Run(ctx context.Context) {
	for range task.Repeat(ctx, "usage checkpoint", CheckpointInterval) {
		if !m.isCheckpointDue() {
			continue
		}
		if err := m.WriteCheckpoint(ctx); err != nil && ctx.Err() == nil {
			m.scheduleCheckpoint(0)
			slog.Warn("a checkpoint of usage is not durable; the summary of its hour will have its counts", "error", err)
		}
	}
}

// WriteCheckpoint appends the usage so far, and the summary of each hour that has ended.
func (m *Meter) WriteCheckpoint(ctx context.Context) error { return m.writeRecords(ctx, false) }

// Close appends the last checkpoint and summary, after the last request.
func (m *Meter) Close() {
	if err := m.writeRecords(context.Background(), true); err != nil {
		slog.Warn("the last usage of this process may be lost", "error", err)
	}
}

func (m *Meter) writeRecords(ctx context.Context, isLast bool) error {
	if !m.checkpointLock.LockUnlessCancelled(ctx) {
		return ctx.Err()
	}
	defer m.checkpointLock.Unlock()
	if m.process == "" {
		m.process, m.hours = rand.Text(), map[chain.Time]*openHour{}
	}
	ctx = context.WithoutCancel(ctx) // The counts leave their accounts, so a caller's departure must not drop them.
	entries := m.takeEntries(ctx)
	for _, taken := range entries {
		start := truncateTime(taken.Time, summaryInterval)
		if m.hours[start] == nil {
			m.hours[start] = &openHour{sums: entrySums{}}
		}
		m.hours[start].sums.addEntry(taken)
	}
	ctx, cancel := context.WithTimeout(ctx, appendTimeout)
	defer cancel()
	err := m.announceHours(ctx)
	// A failed append may still reach the store, so it is not repeated.
	for part := range slices.Chunk(entries, maxEntriesPerRecord) {
		err = errors.Join(err, m.appendBatch(ctx, m.Checkpoints, actionCheckpoint, batch{Entries: encodeEntries(part)}))
	}
	endedBefore := truncateTime(m.lastCheckpoint, summaryInterval)
	if isLast {
		// Whatever a late caller still counts belongs to another process, whose summary does not exist.
		endedBefore = math.MaxInt64
		defer func() { m.process = "" }()
	}
	return errors.Join(err, m.summarizeHours(ctx, endedBefore))
}

func (m *Meter) takeEntries(ctx context.Context) (entries []entry) {
	if today := truncateTime(m.Clock.Now(), sizeInterval); today != m.listedDay {
		m.listedDay = today
		for _, account := range m.ListAccounts() {
			account.MarkChanged()
		}
	}
	m.mutex.Lock()
	accounts, notBefore := m.changed, m.lastCheckpoint
	m.changed, m.dueTime, m.lastCheckpoint = nil, time.Time{}, max(notBefore, m.Clock.Now())
	m.mutex.Unlock()
	measureCtx, cancel := context.WithTimeout(ctx, measureTimeout)
	defer cancel()
	var mutex sync.Mutex
	_ = parallel.ForEach(ctx, accounts, measureConcurrency, func(_ context.Context, account *Account) error {
		if taken, hasNews := account.takeEntry(measureCtx, notBefore, m.lastCheckpoint); hasNews {
			mutex.Lock()
			defer mutex.Unlock()
			entries = append(entries, taken)
		}
		return nil
	})
	return entries
}

func (m *Meter) announceHours(ctx context.Context) (err error) {
	for _, start := range slices.Sorted(maps.Keys(m.hours)) {
		if hour := m.hours[start]; !hour.isAnnounced {
			appendErr := m.appendBatch(ctx, m.Summaries, actionOpen, batch{Hour: start})
			hour.isAnnounced, err = appendErr == nil, errors.Join(err, appendErr)
		}
	}
	return err
}

// summarizeHours appends the summaries of the hours that start before endedBefore. A repetition has the same parts.
func (m *Meter) summarizeHours(ctx context.Context, endedBefore chain.Time) error {
	for _, start := range slices.Sorted(maps.Keys(m.hours)) {
		if start >= endedBefore {
			break
		}
		entries := slices.SortedFunc(maps.Values(m.hours[start].sums), func(a, b entry) int { return slices.Compare(a.ID[:], b.ID[:]) })
		parts := slices.Collect(slices.Chunk(entries, maxEntriesPerRecord))
		for index, part := range parts {
			content := batch{Hour: start, Part: index, PartCount: len(parts), Entries: encodeEntries(part)}
			if err := m.appendBatch(ctx, m.Summaries, actionSummary, content); err != nil {
				return err
			}
		}
		delete(m.hours, start)
	}
	return nil
}

func (m *Meter) appendBatch(ctx context.Context, log Appender, action string, content batch) error {
	details, err := json.Marshal(content)
	if err != nil {
		return err
	}
	return log.AppendRecord(ctx, adminapi.AuditRecord{Action: action, Holder: m.process, Details: details}, audit.StaffPriority)
}
