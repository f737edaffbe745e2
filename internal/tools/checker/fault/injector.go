package fault

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/tools/checker/driver"
	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

const maxDurationFactor = 3

// errNotApplicable reports that a fault had no effect, such as pausing a dead process. It is not recorded.
var errNotApplicable = errors.New("the fault is not applicable")

// healFunc removes a fault.
type healFunc func() error

// Injector runs a schedule against a cluster.
type Injector struct {
	driver   *driver.Driver
	store    *storeFaults
	schedule *schedule
	// local is nil for a cluster that another program controls.
	local *LocalCluster
}

// NewInjector returns an Injector for the cluster of clients. If local is nil, it injects only emulator rules.
func NewInjector(clients *driver.Driver, local *LocalCluster) (*Injector, error) {
	client, err := emulator.NewClient(clients.Cluster.Store.URL, clients.Cluster.Store.SecretAccessKey)
	if err != nil {
		return nil, err
	}
	return &Injector{
		driver: clients, local: local, store: &storeFaults{client: client, seed: int64(clients.Seed)},
		schedule: newSchedule(clients.Seed, len(clients.Cluster.Nodes)),
	}, nil
}

// RunSchedule injects rounds of faults for duration, and on a slow machine for up to
// maxDurationFactor times as long to reach the minimums. It returns with all faults healed.
func (i *Injector) RunSchedule(ctx context.Context, duration time.Duration) error {
	var rounds []round
	for startTime := time.Now(); time.Since(startTime) < maxDurationFactor*duration; rounds = rounds[1:] {
		if elapsed := time.Since(startTime); elapsed >= duration {
			unmet := i.driver.Recorder.ListUnmetMinimums()
			if i.local == nil || len(unmet) == 0 {
				break
			}
			slog.Info("extending the schedule by one round", "seed", i.driver.Seed, "elapsed", elapsed.Round(time.Second),
				"limit", maxDurationFactor*duration, "unmet_minimums", strings.Join(unmet, ", "))
		}
		if len(rounds) == 0 {
			rounds = i.schedule.drawEpisode()
		}
		if err := i.runRound(ctx, rounds[0]); err != nil {
			return err
		}
	}
	return nil
}

// StartPermanentFaults injects the faults that never heal into a local cluster, once it has recovered.
// A dead node is removed only after its tenants have returned without that.
func (i *Injector) StartPermanentFaults(ctx context.Context) error {
	if err := i.requireRecovery(ctx); err != nil {
		return err
	}
	var deadNode string
	for _, permanent := range resolveTargets(i.schedule.permanent, i.driver.FindBusiestOwner()) {
		event := i.newEvent(permanent)
		if _, err := i.injectFault(ctx, permanent); err != nil {
			return err
		}
		i.driver.Recorder.Record(event) // It ends now, so it excuses no later failure.
		if permanent.name == nameKill || permanent.name == nameEmptyDisk {
			deadNode = event.Node
		}
	}
	if err := i.driver.RequireProgress(ctx); err != nil || deadNode == "" {
		return err
	}
	return i.driver.RemoveNode(ctx, deadNode)
}

func (i *Injector) runRound(ctx context.Context, current round) error {
	if current.requiresRecovery && i.local != nil {
		if err := i.requireRecovery(ctx); err != nil {
			return err
		}
	}
	if first, others := current.faults[0], current.faults[1:]; first.name == nameDamage {
		switch {
		case i.local == nil:
			return nil
		case len(others) == 0:
			return i.runQuietDamage(ctx, first)
		}
		return i.runOverlappingDamage(ctx, first, others)
	}
	err := i.runFaults(ctx, resolveTargets(current.faults, i.driver.FindBusiestOwner()))
	contextutil.Sleep(ctx, current.delay)
	return errors.Join(err, ctx.Err())
}

// runFaults returns once all faults have been injected and healed.
func (i *Injector) runFaults(ctx context.Context, faults []fault) error {
	var group errgroup.Group
	for _, scheduled := range faults {
		if i.local != nil || scheduled.rule.Fault != "" {
			group.Go(func() error { return i.runFault(ctx, scheduled) })
		}
	}
	return group.Wait()
}

// resolveTargets applies targetsOwner to faults.
func resolveTargets(faults []fault, ownerIndex int) []fault {
	for _, scheduled := range faults {
		if index := slices.Index(scheduled.nodes, ownerIndex); scheduled.targetsOwner && index > 0 {
			scheduled.nodes[0], scheduled.nodes[index] = ownerIndex, scheduled.nodes[0]
		}
	}
	return faults
}

// requireRecovery waits until every node is ready and every tenant publishes a write.
func (i *Injector) requireRecovery(ctx context.Context) error {
	if err := i.requireReadyNodes(ctx); err != nil {
		return err
	}
	return i.driver.RequireProgress(ctx)
}

func (i *Injector) requireReadyNodes(ctx context.Context) error {
	return i.driver.WaitUntil(ctx, "", "every node is ready", func() error { return i.local.probeNodes(ctx) })
}

func (i *Injector) runFault(ctx context.Context, scheduled fault) error {
	if !contextutil.Sleep(ctx, scheduled.offset) {
		return nil
	}
	event := i.newEvent(scheduled)
	heal, err := i.injectFault(ctx, scheduled)
	if errors.Is(err, errNotApplicable) {
		return nil
	} else if err != nil {
		return fmt.Errorf("inject %s: %w", event.Name, err)
	}
	defer i.driver.Recorder.Record(event)
	contextutil.Sleep(ctx, scheduled.duration)
	if scheduled.name == nameStoreOutage {
		err = i.driver.RequireSQL(ctx)
	}
	return errors.Join(err, heal())
}

func (i *Injector) newEvent(scheduled fault) *history.Event {
	event := &history.Event{
		Kind: history.KindFault, Start: i.driver.Recorder.ReadClock(), Name: scheduled.name, Node: i.getNodeID(scheduled), FaultClass: scheduled.getClass(),
	}
	if scheduled.name == nameStoreRule {
		event.Name = "store_" + string(scheduled.rule.Fault)
	}
	return event
}

func (f fault) getClass() history.FaultClass {
	switch f.name {
	case nameStoreRule, nameStoreOutage, nameStoreKill, nameStoreRefusal:
		return history.ClassStore
	case nameFullDisk:
		return history.ClassDisk
	case nameIsolate, nameInbound, nameOutbound, nameSplit, nameLink, nameReset, nameStoreLink:
		return history.ClassNetwork
	}
	return history.ClassProcess
}

// getNodeID returns the node that scheduled affects, or "" if it affects all.
func (i *Injector) getNodeID(scheduled fault) string {
	switch name := scheduled.name; {
	case name == nameKillAll, name == nameStoreOutage, name == nameStoreKill, scheduled.rule.Fault != "" && !scheduled.isNodeSpecific:
		return ""
	}
	return i.driver.Cluster.Nodes[scheduled.nodes[0]].ID
}

func (i *Injector) injectFault(ctx context.Context, scheduled fault) (healFunc, error) {
	switch scheduled.name {
	case nameStoreRule, nameStoreRefusal:
		scheduled.rule.Client = i.getNodeID(scheduled)
		return i.store.addRule(ctx, scheduled.rule)
	case nameStoreOutage:
		return i.store.addRule(ctx, emulator.Rule{Fault: emulator.FaultUnavailable})
	case nameStoreLink:
		return i.store.addRule(ctx, emulator.Rule{Fault: emulator.FaultTimeout, Client: i.getNodeID(scheduled), DelayMilliseconds: 500})
	case nameStoreKill:
		return i.store.killProcess(ctx, i.local.Stores[0])
	}
	return i.local.injectFault(scheduled.name, scheduled.nodes)
}
