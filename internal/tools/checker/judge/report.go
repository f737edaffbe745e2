package judge

import (
	"fmt"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

// Check names a rule. The package comment describes each.
type Check string

// The checks.
const (
	CheckTxidMeaning     Check = "txid_meaning"
	CheckRefusedRequest  Check = "refused_request"
	CheckLinearizability Check = "linearizability"
	CheckContent         Check = "content"
	CheckBytes           Check = "bytes"
	CheckCommitLog       Check = "commit_log"
	CheckUndo            Check = "undo"
	CheckMark            Check = "mark"
	CheckPosition        Check = "position"
	CheckTimestamp       Check = "timestamp"
	CheckRestorable      Check = "restorable"
	CheckDamageReport    Check = "damage_report"
	CheckLogRetention    Check = "log_retention"
	CheckParentLink      Check = "parent_link"
	CheckLiveness        Check = "liveness"
	CheckProcessExit     Check = "process_exit"
	CheckCoverage        Check = "coverage"
)

const maxViolationsPerCheck = 8

// Violation is one failure of a Check.
type Violation struct {
	Check   Check  `json:"check"`
	Tenant  string `json:"tenant,omitempty"`
	Message string `json:"message"`
}

// Report is the verdict on one history.
type Report struct {
	HistoryPath string `json:"history_path"`
	Seed        uint64 `json:"seed"`
	// TenantCount counts the tenants with a checked restore.
	TenantCount int `json:"tenant_count"`
	// RestoreCount counts the restored files whose content was compared with the replayed SQL.
	RestoreCount int `json:"restore_count"`
	// ExportComparisonCount counts those whose bytes were also compared with a live export.
	ExportComparisonCount int `json:"export_comparison_count"`
	// UndeterminedRestoreCount counts the restored files that have no expected content, because
	// damage destroyed an earlier txid that no reply explains. RestoreCount excludes them.
	UndeterminedRestoreCount int `json:"undetermined_restore_count"`
	// SummaryCount counts the entries of the commit log that were compared with the replayed SQL.
	SummaryCount int `json:"summary_count"`
	// DiffCount counts the diffs that were compared with the replayed SQL.
	DiffCount int `json:"diff_count"`
	// RevertCount and TableRestoreCount count the acknowledged ones whose reply and rows were compared with the model.
	RevertCount       int `json:"revert_count"`
	TableRestoreCount int `json:"table_restore_count"`
	// RepeatedUndoCount counts the repetitions of those calls whose reply was compared with the first.
	RepeatedUndoCount int `json:"repeated_undo_count"`
	// MarkReadCount counts the files and queries that a mark selected, and ExpiredMarkReadCount those beyond retention.
	MarkReadCount        int `json:"mark_read_count"`
	ExpiredMarkReadCount int `json:"expired_mark_read_count"`
	// TimestampCount counts the timestamp answers that were proved exact.
	TimestampCount int `json:"timestamp_count"`
	// DamageFailureCount counts the requests that failed and named an object that the checker damaged.
	DamageFailureCount int `json:"damage_failure_count"`
	// OverlappingDamageCount counts the objects that the checker damaged during a process or network fault.
	OverlappingDamageCount int `json:"overlapping_damage_count"`
	// FaultCount counts the process, network and external faults.
	FaultCount int                                      `json:"fault_count"`
	Faults     map[string]int                           `json:"faults"`
	Requests   map[history.Kind]map[history.Outcome]int `json:"requests"`
	// Violations holds the first few of each check, and ViolationCounts counts all.
	Violations      []Violation   `json:"violations"`
	ViolationCounts map[Check]int `json:"violation_counts"`
}

func newReport(seed uint64) *Report {
	return &Report{
		Seed: seed, Faults: map[string]int{}, Requests: map[history.Kind]map[history.Outcome]int{},
		Violations: []Violation{}, ViolationCounts: map[Check]int{},
	}
}

func (r *Report) addViolation(check Check, tenant, format string, arguments ...any) {
	if r.ViolationCounts[check]++; r.ViolationCounts[check] <= maxViolationsPerCheck {
		r.Violations = append(r.Violations, Violation{check, tenant, fmt.Sprintf(format, arguments...)})
	}
}

func (r *Report) countEvent(event *history.Event) {
	switch {
	case event.Kind == history.KindFault:
		r.Faults[event.Name]++
		if event.IsCountedFault() {
			r.FaultCount++
		}
	case event.Kind == history.KindDamage:
		r.Faults["damage_"+event.Name]++
	case event.Outcome != "":
		if r.Requests[event.Kind] == nil {
			r.Requests[event.Kind] = map[history.Outcome]int{}
		}
		r.Requests[event.Kind][event.Outcome]++
	}
}
