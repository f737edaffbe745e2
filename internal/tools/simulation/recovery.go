package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/judge"
)

const (
	// livenessTimeout is how long the cluster may take to recover once every fault has healed.
	livenessTimeout = 3 * time.Minute
	// operatorDelay is how long an operator waits before intervening.
	operatorDelay       = 20 * time.Second
	operatorCallTimeout = time.Minute
)

// problem is a reason why the cluster has not recovered.
type problem struct {
	// kind is the violation that a lasting problem is.
	kind   string
	detail string
	// name is empty for the problem of a node.
	name string
	// isUnrepairable is set if the service has said that damage is the cause.
	isUnrepairable bool
}

// waitUntilRecovered waits until every node is healthy and every tenant writes and publishes, and with
// verifies also until each is verified and protected. It reports whether that happened. A tenant that does
// not recover is a violation, unless faults destroyed both its backup and its files and the service says so.
func (a actor) waitUntilRecovered(verifies bool) bool {
	a.trace.Printf("operator", "wait for recovery, verifies=%t", verifies)
	a.recoverLostRecords()
	startTime, interventionCount := time.Now(), 0
	for delay := time.Second; ; delay = min(2*delay, 8*time.Second) {
		problems := a.findProblems(verifies)
		if len(problems) == 0 {
			a.diskState = disksIntact
			a.recorder.addCount("recoveries")
			return true
		}
		a.trace.Printf("operator", "not recovered: %+v", problems)
		unexcused := slices.DeleteFunc(slices.Clone(problems), func(found problem) bool {
			return found.isUnrepairable && a.mayHaveLostDatabase(found.name)
		})
		if len(unexcused) == 0 && interventionCount > 0 {
			a.recorder.addCount("unrepairable_tenants")
			return false
		}
		if time.Since(startTime) > livenessTimeout && len(unexcused) > 0 {
			a.recorder.reportViolation(unexcused[0].kind, "%s after the last fault: %s", time.Since(startTime),
				unexcused[0].detail)
			return false
		}
		if time.Since(startTime) > operatorDelay {
			a.intervene(problems)
			interventionCount++
		}
		time.Sleep(delay)
	}
}

func (a actor) newOperator() caller {
	return caller{a.run, pickOne(a.random, a.listMachines()...), operatorCallTimeout}
}

// listMachines returns the machines that are expected to run.
func (a actor) listMachines() []*cluster.Machine {
	return slices.DeleteFunc(slices.Clone(a.cluster.Machines), func(machine *cluster.Machine) bool {
		return machine == a.lostMachine
	})
}

func (a actor) findProblems(verifies bool) []problem {
	var problems []problem
	for _, machine := range a.listMachines() {
		ctx, cancel := context.WithTimeout(a.lifetime, operatorCallTimeout)
		health, err := a.cluster.NewClient(machine, cluster.AdminToken).GetHealth(ctx)
		cancel()
		if err != nil || !health.Ready {
			problems = append(problems, problem{kind: "node_not_ready",
				detail: fmt.Sprintf("%s: %+v, error: %v", machine.ID, health, err)})
		} else if len(a.listMachines()) > a.plan.settings.LogReplicas &&
			slices.ContainsFunc(health.Problems, isReplicaProblem) {
			problems = append(problems, problem{kind: "node_degraded", detail: fmt.Sprintf("%s: %+v", machine.ID, health)})
		}
	}
	if len(problems) > 0 {
		return problems
	}
	// An unanswered fork may get its name while the others are checked.
	checked := map[string]bool{}
	for checkedCount := -1; checkedCount < len(checked); {
		checkedCount = len(checked)
		for _, name := range a.listNames() {
			if checked[name] {
				continue
			}
			checked[name] = true
			if found := a.findTenantProblem(name, verifies); found != nil {
				problems = append(problems, *found)
			}
		}
	}
	return problems
}

// isAbsent reports whether call found no tenant. The judge decides whether that may be so.
func isAbsent(call *history.Call) bool {
	return call.Err != nil && (call.Err.Code == failure.TenantNotFound || call.Err.Code == failure.PointExpired)
}

func isReplicaProblem(text string) bool { return strings.Contains(text, "replicas keep up") }

func (a actor) findTenantProblem(name string, verifies bool) *problem {
	newProblem := func(kind string, call *history.Call) *problem {
		if isAbsent(call) {
			return nil
		}
		isUnrepairable := call.Verification != nil || call.Err != nil && failure.IsDamage(call.Err)
		return &problem{kind, call.String(), name, isUnrepairable}
	}
	status := a.newOperator().getStatus(name)
	if status.Err != nil {
		return newProblem("tenant_unavailable", status)
	}
	if verifies || !status.Status.Protected {
		if verify := a.newOperator().verifyTenant(name); verify.Err != nil {
			return newProblem("verify_failed", verify)
		} else if !verify.Verification.Protected {
			a.newOperator().getStatus(name)
			return newProblem("tenant_unprotected", verify)
		}
	}
	if status.Status.DeletedAt != nil {
		a.newOperator().getStatus(name)
		return nil
	}
	access := a.newOperator().readLedger(name, status.Tenant)
	if access.Err == nil && name != a.plan.idleName {
		access = a.newOperator().writeEntry(name, status.Tenant, false)
	}
	if access.Err != nil {
		return newProblem("tenant_unavailable", access)
	}
	if sync := a.newOperator().syncTenant(name); sync.Err != nil {
		return newProblem("sync_failed", sync)
	}
	return nil
}

// findTenantID returns the newest tenant of name, or zero.
func (a actor) findTenantID(name string) chain.TenantID {
	id := a.readBinding(name)
	if last := a.recorder.findStatus(name); id == (chain.TenantID{}) && last != nil {
		return last.Status.ID
	}
	return id
}

func (a actor) mayHaveLostDatabase(name string) bool {
	return name != "" && judge.New(a.recorder.cloneHistory()).MayHaveLostDatabase(a.findTenantID(name))
}

// intervene takes the steps of the manual, but accepts a loss only if faults have exceeded what the promises cover.
func (a actor) intervene(problems []problem) {
	a.undoRollbacks()
	if a.diskState == severalDisksErased || slices.ContainsFunc(problems, func(found problem) bool {
		return a.mayHaveLostDatabase(found.name)
	}) {
		for _, machine := range a.cluster.Machines {
			a.newOperator().acceptLoss(machine.ID)
		}
	}
	for _, found := range problems {
		if !found.isUnrepairable {
			continue
		}
		for _, machine := range a.cluster.Machines {
			if len(machine.ListFiles("tenants/"+a.findTenantID(found.name).String()+"/")) > 0 {
				a.newOperator().moveTenant(found.name, machine.ID)
				if verify := a.newOperator().verifyTenant(found.name); verify.Err == nil && verify.Verification.Protected {
					break
				}
			}
		}
	}
}
