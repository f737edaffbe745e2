package judge

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/checker/model"
)

// maxExitDelay bounds the time from a fatal error to the observed exit.
const maxExitDelay = 5 * time.Second

// analysis is the judgement of one history.
type analysis struct {
	header  history.Header
	report  *Report
	byKind  map[history.Kind][]*history.Event
	byName  map[string]*tenant
	tenants []*tenant // A fork follows its source.
	root    model.State
}

// CheckFile judges the history at path.
func CheckFile(path string) (*Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	header, events, err := history.Read(file)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	report, err := judgeEvents(header, events)
	report.HistoryPath = path
	return report, err
}

func judgeEvents(header history.Header, events []*history.Event) (*Report, error) {
	a := &analysis{header: header, report: newReport(header.Seed), byKind: map[history.Kind][]*history.Event{}, byName: map[string]*tenant{}}
	slices.SortStableFunc(events, func(x, y *history.Event) int { return cmp.Compare(x.Start, y.Start) })
	for _, event := range events {
		a.byKind[event.Kind] = append(a.byKind[event.Kind], event)
		a.report.countEvent(event)
	}
	a.report.OverlappingDamageCount = history.CountOverlappingDamage(events)
	a.buildTenants(a.mergeAttempts(events))
	// A fork's events also describe its source's txids, so each pass covers all tenants.
	a.runPasses((*tenant).collectFacts, (*tenant).buildStates, (*tenant).requireHashes, (*tenant).requireRowHashes,
		(*tenant).requireSummaries)
	if err := model.Replay(&a.root); err != nil {
		return a.report, err
	}
	a.runPasses((*tenant).checkContents, (*tenant).checkRealTimeOrder, (*tenant).checkLinearizability, (*tenant).checkPositions,
		(*tenant).checkTimestamps, (*tenant).checkRestores, (*tenant).checkDamageReports, (*tenant).checkLogRetention, (*tenant).checkGenerations)
	a.runPasses((*tenant).checkDiffs, (*tenant).checkCommitLog, (*tenant).checkUndos, (*tenant).checkMarks)
	a.checkLiveness()
	a.checkCoverage()
	return a.report, nil
}

func (a *analysis) runPasses(passes ...func(*tenant)) {
	for _, pass := range passes {
		for _, t := range a.tenants {
			pass(t)
		}
	}
}

func (a *analysis) checkLiveness() {
	for _, event := range a.byKind[history.KindLiveness] {
		a.report.addViolation(CheckLiveness, event.Tenant, "%s: timed out waiting until %s: %v", event, event.Name, event.Error)
	}
	for _, event := range a.byKind[history.KindExit] {
		if !a.isFullDiskExit(event) {
			a.report.addViolation(CheckProcessExit, "", "%s: %s: %v", event, event.Name, event.Error)
		}
	}
}

// isFullDiskExit reports whether a node exited cleanly because the checker had filled its disk. A panic has status 2.
func (a *analysis) isFullDiskExit(exit *history.Event) bool {
	interval := &history.Event{Start: exit.Start - maxExitDelay, End: exit.End}
	return strings.HasSuffix(exit.Name, "exit status 1") &&
		exit.Error != nil && strings.HasSuffix(exit.Error.Message, "no space left on device\n") &&
		a.overlapsFault(interval, func(fault *history.Event) bool { return fault.Name == history.FaultFullDisk && fault.Node == exit.Node })
}

func (a *analysis) overlapsFault(event *history.Event, matches func(*history.Event) bool) bool {
	return slices.ContainsFunc(a.byKind[history.KindFault], func(fault *history.Event) bool {
		return fault.Overlaps(event) && matches(fault)
	})
}

func (a *analysis) checkCoverage() {
	report, minimums := a.report, a.header.Minimums
	requireCount := func(name string, count, minimum int) {
		if count < minimum {
			report.addViolation(CheckCoverage, "", "the number of %s is %d, expected at least %d", name, count, minimum)
		}
	}
	requireCount("completed audits", len(a.byKind[history.KindAudit]), 1)
	requireCount("tenants with a checked restore", report.TenantCount, minimums.TenantCount)
	requireCount("acknowledged writes", report.Requests[history.KindWrite][history.Acknowledged], minimums.WriteCount)
	requireCount("checked restores", report.RestoreCount, minimums.RestoreCount)
	requireCount("process, network and external faults", report.FaultCount, minimums.FaultCount)
	requireCount("objects damaged during a process or network fault", report.OverlappingDamageCount, minimums.OverlappingDamageCount)
	for _, kind := range minimums.RequestKinds {
		requireCount(fmt.Sprintf("acknowledged %s requests", kind), report.Requests[kind][history.Acknowledged], 1)
	}
}
