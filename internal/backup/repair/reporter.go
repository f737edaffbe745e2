package repair

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/published"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// maxUnreportedCount bounds manifest.Manifest.Unreported. One entry already makes the report not OK.
const maxUnreportedCount = 32

// Report is the answer to a client's verify request.
type Report struct {
	// OK is false if Damaged is not empty.
	OK bool
	// Damaged holds, in key order, what this request found, and what an interrupted
	// request or the verification after a failed restore found before it.
	Damaged []*failure.Error
	// Generation is the current generation, after any repair.
	Generation string
	Lost       []chain.Range
	// Protected is false if the chain could not be repaired.
	Protected bool
}

// Reporter makes sure that a client learns of the damage that its requests have caused to be repaired.
type Reporter struct {
	Committer *commit.Committer
	Position  *published.Position

	// hasRestoreDamage is set from ExpectDamage until the next report.
	hasRestoreDamage atomic.Bool
	// startedCheckCount counts the checks and scans that have started. The caller of ShareCheck guards lastCheck.
	startedCheckCount atomic.Uint64
	lastCheck         completedCheck
	scanList          scanList
}

type completedCheck struct {
	sequence uint64
	result   Check
}

// ExpectDamage makes background checks keep their findings for the next report, so that
// its content does not depend on whether a check or the client's request runs first.
func (r *Reporter) ExpectDamage() { r.hasRestoreDamage.Store(true) }

// CountStartedChecks returns the argument for a later ShareCheck.
func (r *Reporter) CountStartedChecks() uint64 { return r.startedCheckCount.Load() }

// ShareCheck returns the result of a check that started after CountStartedChecks returned
// earlierCount. It calls runCheck only if no such check has completed, with such a scan or nil.
// The caller makes one call at a time.
func (r *Reporter) ShareCheck(earlierCount uint64, runCheck func(*Scan) (Check, error)) (Check, error) {
	if r.lastCheck.sequence <= earlierCount {
		scan, sequence := r.startCheck(earlierCount)
		result, err := runCheck(scan)
		if err != nil {
			return Check{}, err
		}
		r.lastCheck = completedCheck{sequence, result}
	}
	result := r.lastCheck.result
	result.Findings = maps.Clone(result.Findings)
	return result, nil
}

// recordUnreported keeps findings for the next request that completes, on whichever node.
// It precedes their repair, after which no verification could find them again.
func (r *Reporter) recordUnreported(ctx context.Context, findings verify.Findings) error {
	if len(findings) == 0 {
		return nil
	}
	return r.Committer.Update(ctx, func(m *manifest.Manifest) error {
		addUnreported(m, findings)
		return nil
	})
}

func addUnreported(m *manifest.Manifest, findings verify.Findings) {
	for _, key := range slices.Sorted(maps.Keys(findings)) {
		isRecorded := slices.ContainsFunc(m.Unreported, func(finding manifest.Finding) bool { return finding.Key == key })
		if !isRecorded && len(m.Unreported) < maxUnreportedCount {
			m.Unreported = append(m.Unreported, manifest.Finding{
				Key: key, Code: findings[key].Code, Message: findings[key].Message,
			})
		}
	}
}

// CompleteReport returns findings and the manifest's unreported ones, which it removes.
func (r *Reporter) CompleteReport(ctx context.Context, findings verify.Findings) (Report, error) {
	r.hasRestoreDamage.Store(false)
	unreported, status := r.Committer.Manifest().Unreported, r.Position.GetStatus()
	for _, finding := range unreported {
		if findings[finding.Key] == nil {
			findings[finding.Key] = &failure.Error{Key: finding.Key, Code: finding.Code, Message: finding.Message}
		}
	}
	keys := slices.Sorted(maps.Keys(findings))
	if len(unreported) > 0 {
		err := r.Committer.Update(ctx, func(m *manifest.Manifest) error {
			m.Unreported = slices.DeleteFunc(m.Unreported, func(finding manifest.Finding) bool {
				return findings[finding.Key] != nil
			})
			return nil
		})
		if err != nil {
			// The removal may have taken effect, so a repeated call could find nothing.
			return Report{}, failure.Errorf(failure.OutcomeUnknown,
				"verification found damage to %s, but could not record its completion: %w",
				strings.Join(keys[:len(unreported)], ", "), err)
		}
	}
	report := Report{OK: len(keys) == 0, Generation: status.Generation, Lost: status.Lost, Protected: status.Protected}
	for _, key := range keys {
		report.Damaged = append(report.Damaged, findings[key])
	}
	return report, nil
}
