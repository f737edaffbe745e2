// Package usage counts what each tenant does and stores, and reports that for a period.
//
// A node counts in memory, and appends what has changed to a log of checkpoints. After each hour it appends the sum
// of that hour to a log of summaries, which makes long periods cheap to read. A report takes each hour of each process
// from its summary or from its checkpoints, never from both. See journal/usage.md.
package usage

import (
	"cmp"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
)

const (
	// CheckpointInterval bounds the activity that a crash omits.
	CheckpointInterval = 30 * time.Second
	summaryInterval    = time.Hour
	// maxSizeDelay is how long a change of sizes waits for a checkpoint that has counts, so that a failover causes none.
	maxSizeDelay = 5 * time.Minute
	// sizeInterval is the time after which the sizes of an idle tenant are reported again.
	sizeInterval = 24 * time.Hour
	// maxEntriesPerRecord keeps a record below audit.MaxRecordBytes, with the longest names and numbers.
	maxEntriesPerRecord = 1000
)

// The values of adminapi.AuditRecord.Action. Its Holder is the process, and its Details a batch.
const (
	actionCheckpoint = "checkpoint"
	// actionOpen precedes the first checkpoint of an hour. Without a summary, it makes a report read the checkpoints.
	actionOpen    = "open"
	actionSummary = "summary"
)

// batch is the content of a record.
type batch struct {
	// Hour is the start of the hour of an actionOpen or actionSummary.
	Hour chain.Time `json:"hour,omitempty"`
	// Part, from 0, identifies one of the PartCount records of a summary, which may be appended more than once.
	Part      int `json:"part,omitempty"`
	PartCount int `json:"part_count,omitempty"`
	// Entries is the result of encodeEntries. As JSON they took three times the bytes, and most of a report's time.
	Entries []byte `json:"entries,omitempty"`
}

// entry is the usage of one tenant in a checkpoint or a summary.
type entry struct {
	ID      chain.TenantID
	Name    string
	Account string
	// Time is the tenant's first use since the previous checkpoint. It decides the hour and the period of the counts.
	Time chain.Time
	// Epoch is that of the tenant's ownership. It orders the Sizes of different owners.
	Epoch       uint64
	Requests    int64
	Commits     int64
	RowsWritten int64
	Sizes       *adminapi.UsageSizes
}

func (e entry) getCounts() adminapi.UsageCounts {
	return adminapi.UsageCounts{Requests: e.Requests, Commits: e.Commits, RowsWritten: e.RowsWritten}
}

// entrySums has the sum of each tenant's entries, with the latest sizes.
type entrySums map[chain.TenantID]entry

func (s entrySums) addEntry(next entry) {
	sum, exists := s[next.ID]
	counts := sum.getCounts()
	counts.Add(next.getCounts())
	isLater := cmp.Or(cmp.Compare(next.Epoch, sum.Epoch), cmp.Compare(next.Time, sum.Time)) >= 0
	if !exists || next.Sizes != nil && (isLater || sum.Sizes == nil) {
		sum = next
	}
	sum.Requests, sum.Commits, sum.RowsWritten = counts.Requests, counts.Commits, counts.RowsWritten
	s[next.ID] = sum
}

func truncateTime(instant chain.Time, interval time.Duration) chain.Time {
	return instant - instant%chain.Time(interval)
}
