package backup

import (
	"context"
	"maps"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// maxUnreportedCount bounds manifest.Manifest.Unreported. One entry already makes the report not OK.
const maxUnreportedCount = 32

// Report is the result of Verify.
type Report struct {
	// OK is false if Damaged is not empty.
	OK bool
	// Damaged holds, in key order, what this call found, and what an interrupted
	// call or the verification after ReportRestoreDamage found before it.
	Damaged []*failure.Error
	// Generation is the current generation, after any repair.
	Generation string
	Lost       []chain.Range
	// Protected is false if the chain could not be repaired.
	Protected bool
}

// ReportRestoreDamage is RequestVerification for a client's restore that met damage. The next
// Verify reports the findings too, so that its result does not depend on which of the two runs first.
func (t *Tenant) ReportRestoreDamage() {
	t.hasRestoreDamage.Store(true)
	t.RequestVerification()
}

// recordUnreported keeps findings for the next Verify that completes, on whichever node.
// It precedes their repair, after which no verification could find them again.
func (t *Tenant) recordUnreported(ctx context.Context, findings verify.Findings) error {
	if len(findings) == 0 {
		return nil
	}
	return t.Update(ctx, func(m *manifest.Manifest) error {
		for _, key := range slices.Sorted(maps.Keys(findings)) {
			isRecorded := slices.ContainsFunc(m.Unreported, func(finding manifest.Finding) bool { return finding.Key == key })
			if !isRecorded && len(m.Unreported) < maxUnreportedCount {
				m.Unreported = append(m.Unreported, manifest.Finding{Key: key, Code: findings[key].Code, Message: findings[key].Message})
			}
		}
		return nil
	})
}

// completeReport returns findings and the manifest's unreported ones, which it removes.
func (t *Tenant) completeReport(ctx context.Context, findings verify.Findings) (Report, error) {
	unreported, status := t.Manifest().Unreported, t.Status()
	for _, finding := range unreported {
		if findings[finding.Key] == nil {
			findings[finding.Key] = &failure.Error{Key: finding.Key, Code: finding.Code, Message: finding.Message}
		}
	}
	keys := slices.Sorted(maps.Keys(findings))
	if len(unreported) > 0 {
		err := t.Update(ctx, func(m *manifest.Manifest) error {
			m.Unreported = slices.DeleteFunc(m.Unreported, func(finding manifest.Finding) bool { return findings[finding.Key] != nil })
			return nil
		})
		if err != nil {
			// The removal may have taken effect, so a repeated call could find nothing.
			return Report{}, failure.Errorf(failure.OutcomeUnknown, "verification found damage to %s, but could not record its completion: %w",
				strings.Join(keys[:len(unreported)], ", "), err)
		}
	}
	report := Report{OK: len(keys) == 0, Generation: status.Generation, Lost: status.Lost, Protected: status.Protected}
	for _, key := range keys {
		report.Damaged = append(report.Damaged, findings[key])
	}
	return report, nil
}
