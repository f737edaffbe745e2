package simulation

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/lastcopy"
)

const (
	sqlClientCount   = 2
	adminClientCount = 2
	auditInterval    = 3 * time.Second
	// raceWindow is the longest delay between the operations of a race.
	raceWindow  = 400 * time.Millisecond
	burstWindow = 20 * time.Millisecond
)

// actor is one goroutine of the workload or the fault schedule.
type actor struct {
	*run
	random *rand.Rand
}

// operation is something that an administrator does with a name.
type operation struct {
	name    string
	execute func(a actor, name string)
}

func (o operation) String() string { return o.name }

func listOperations() []operation {
	return []operation{
		{"create", actor.createTenant},
		{"import", func(a actor, name string) { a.pickCaller().importTenant(name) }},
		{"export", func(a actor, name string) { a.pickCaller().downloadFile(history.Export, name, chain.Point{}) }},
		{"download", func(a actor, name string) { a.pickCaller().downloadFile(history.Download, name, a.pickPoint(name)) }},
		{"resolve", func(a actor, name string) { a.pickCaller().resolvePoint(name, a.pickPoint(name)) }},
		{"fork", actor.forkTenant},
		{"shared_fork", actor.createSharedForks},
		{"reset", actor.resetFork},
		{"past_read", func(a actor, name string) { a.pickCaller().readPast(name, a.pickPoint(name)) }},
		{"restore", actor.restoreAndUndo},
		{"delete", actor.deleteAndRevive},
		{"move", func(a actor, name string) {
			a.pickCaller().moveTenant(name, pickOne(a.random, a.cluster.Machines...).ID)
		}},
		{"drain", actor.drainNode},
		{"snapshot", func(a actor, name string) { a.pickCaller().snapshotTenant(name) }},
		{"compact", func(a actor, name string) { a.pickCaller().compactTenant(name) }},
		{"verify", actor.verifyTenant},
		{"sync", func(a actor, name string) { a.auditStatus(a.pickCaller().syncTenant(name)) }},
	}
}

// startWorkload starts the clients. stop waits for their calls to end.
func (a actor) startWorkload() (stop func()) {
	ctx, cancel := context.WithCancel(a.lifetime)
	var clients sync.WaitGroup
	startClient := func(client actor, interval time.Duration, step func(actor)) {
		clients.Go(func() {
			for contextutil.Sleep(ctx, drawDuration(client.random, interval)) {
				step(client)
			}
		})
	}
	for range sqlClientCount {
		startClient(a.split(), a.plan.writeInterval, actor.executeBurst)
	}
	for range adminClientCount {
		startClient(a.split(), a.plan.operationInterval, actor.executeOperations)
	}
	startClient(a.split(), auditInterval, actor.auditTenant)
	if a.purgeRandom != nil {
		startClient(actor{a.run, splitRandom(a.purgeRandom)}, purgeInterval, actor.purgeAnyTenant)
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func (a actor) split() actor { return actor{a.run, splitRandom(a.random)} }

// pickCaller prefers a node that runs. Some of its calls are abandoned early.
func (a actor) pickCaller() caller {
	machine := pickOne(a.random, a.cluster.Machines...)
	for attempt := 0; attempt < 3 && machine.GetProcessNumber() == 0; attempt++ {
		machine = pickOne(a.random, a.cluster.Machines...)
	}
	if a.random.IntN(12) == 0 {
		return caller{a.run, machine, drawDuration(a.random, time.Second)}
	}
	return caller{a.run, machine, pickOne(a.random, 3*time.Second, 8*time.Second, 15*time.Second)}
}

func (a actor) pickName() string {
	if statuses := a.recorder.listStatuses(); len(statuses) > 0 && a.random.IntN(4) == 0 {
		return pickOne(a.random, statuses...).Status.Name
	}
	return pickOne(a.random, a.plan.names[0], pickOne(a.random, a.plan.names...))
}

// pickMachine prefers the owner of the first name.
func (a actor) pickMachine() *cluster.Machine {
	if a.random.IntN(3) == 0 {
		return a.pickOwner()
	}
	return pickOne(a.random, a.cluster.Machines...)
}

// pickOwner returns the owner of the first name, or else any machine.
func (a actor) pickOwner() *cluster.Machine {
	if last := a.recorder.findStatus(a.plan.names[0]); last != nil {
		if current := a.readManifest(last.Status.ID); current != nil &&
			a.cluster.FindMachine(current.Owner.Stream.Node) != nil {
			return a.cluster.FindMachine(current.Owner.Stream.Node)
		}
	}
	return pickOne(a.random, a.cluster.Machines...)
}

func (a actor) pickPoint(name string) chain.Point {
	last := a.recorder.findStatus(name)
	switch choice := a.random.IntN(6); {
	case last == nil || choice == 0:
		return chain.Point{}
	case choice == 1:
		return a.pickTime(last.Status)
	case choice == 2:
		return chain.AtTxid(last.Status.CommitTxid + chain.Txid(a.random.IntN(2)))
	}
	return chain.AtTxid(a.pickListedTxid(last.Status))
}

func (a actor) pickTime(status *adminapi.TenantStatus) chain.Point {
	// No random time equals a commit time, where a comparison decides the answer.
	if a.random.IntN(4) == 0 {
		if commitTimes := a.recorder.listCommitTimes(status.ID); len(commitTimes) > 0 {
			return chain.AtTime(chain.TimeOf(pickOne(a.random, commitTimes...)) - pickOne[chain.Time](a.random, 0, 0, 1))
		}
	}
	now := a.clock.Now()
	age := min(now.Sub(status.CreatedAt), now.Sub(a.startTime), pickOne(a.random, 3*time.Second, time.Hour))
	return chain.AtTime(chain.TimeOf(now.Add(-drawDuration(a.random, age))))
}

// pickListedTxid returns a txid that is at most the backup_txid of status, and restorable if any is.
func (a actor) pickListedTxid(status *adminapi.TenantStatus) chain.Txid {
	if len(status.Restorable) == 0 {
		return status.BackupTxid
	}
	span := pickOne(a.random, status.Restorable...)
	return span.FromTxid + chain.Txid(a.random.Uint64N(uint64(span.ToTxid-span.FromTxid)+1))
}

// executeBurst sends one request, or several so close together that they overlap each other's fsyncs.
func (a actor) executeBurst() {
	var requests sync.WaitGroup
	for range pickOne(a.random, 1, 1, a.plan.maxBurstSize) {
		sender := a.split()
		requests.Go(func() {
			time.Sleep(drawDuration(sender.random, burstWindow))
			sender.executeSQL()
		})
	}
	requests.Wait()
}

// executeSQL mostly addresses the newest tenant of a name, and sometimes a former one, which must not answer.
func (a actor) executeSQL() {
	last := a.recorder.findStatus(a.pickName())
	if statuses := a.recorder.listStatuses(); len(statuses) > 0 && (last == nil || a.random.IntN(6) == 0) {
		last = pickOne(a.random, statuses...)
	}
	if last == nil {
		return
	}
	name, id := last.Status.Name, last.Status.ID
	if name == a.plan.idleName || a.random.IntN(4) == 0 {
		a.pickCaller().readLedger(name, id)
		return
	}
	isBulk := a.random.IntN(6) == 0 && a.bulkWriteCount.Add(1) <= int64(a.plan.bulkWrites)
	a.pickCaller().writeEntry(name, id, isBulk)
}

// executeOperations runs one operation, or a race of several on one name.
func (a actor) executeOperations() {
	name := a.pickName()
	var steps []func(actor, string)
	for range pickOne(a.random, 1, 1, 1, 2, 3) {
		steps = append(steps, pickOne(a.random, a.plan.operations...).execute)
	}
	a.raceSteps(name, steps...)
}

func (a actor) raceSteps(name string, steps ...func(actor, string)) {
	var racers sync.WaitGroup
	for _, step := range steps {
		racer := a.split()
		racers.Go(func() {
			time.Sleep(drawDuration(racer.random, raceWindow))
			step(racer, name)
		})
	}
	racers.Wait()
}

func (a actor) drawCreateRequest() adminapi.CreateRequest {
	return adminapi.CreateRequest{PageSize: pickOne(a.random, 512, 4096, 4096), AutoVacuum: a.random.IntN(2)}
}

func (a actor) createTenant(name string) { a.pickCaller().createTenant(name, a.drawCreateRequest()) }

func (a actor) restoreAndUndo(name string) {
	restored := a.pickCaller().restoreTenant(name, a.pickPoint(name))
	if restored.Outcome != history.Acknowledged {
		return
	}
	undoPoint := chain.AtTxid(restored.UndoTxid)
	if a.random.IntN(2) == 0 {
		a.pickCaller().restoreTenant(name, undoPoint)
	}
	a.restoreFromStore(history.RestoreUndo, restored.Status, undoPoint, restored)
}

// deleteAndRevive deletes a tenant. Some time later it may undelete it, reuse its name, or try both at once.
func (a actor) deleteAndRevive(name string) {
	if a.pickCaller().deleteTenant(name).Outcome == history.Refused && a.random.IntN(2) == 0 {
		return
	}
	time.Sleep(drawDuration(a.random, pickOne(a.random, time.Second, 10*time.Second)))
	reuse := pickOne(a.random, actor.createTenant, actor.createTenant,
		func(a actor, name string) { a.pickCaller().importTenant(name) },
		func(a actor, name string) { a.pickCaller().forkTenant(a.pickName(), name, chain.Point{}, 0) })
	undelete := actor.restoreAndUndo
	a.raceSteps(name, pickOne(a.random, [][]func(actor, string){{}, {undelete}, {undelete}, {reuse}, {undelete, reuse},
		{undelete, reuse}}...)...)
}

func (a actor) verifyTenant(name string) {
	a.raceSteps(name, func(a actor, name string) {
		if a.pickCaller().verifyTenant(name).Outcome == history.Acknowledged {
			a.auditStatus(a.pickCaller().getStatus(name))
		}
	}, func(a actor, name string) {
		// This status may show a repair in progress.
		time.Sleep(drawDuration(a.random, time.Second))
		a.auditStatus(a.pickCaller().getStatus(name))
	})
}

// drainNode drains a node, checks that it stays empty, and restarts it so that it accepts tenants again.
func (a actor) drainNode(string) {
	machine := a.pickMachine()
	if !a.isDraining.CompareAndSwap(false, true) {
		return
	}
	defer a.isDraining.Store(false)
	processNumber := machine.GetProcessNumber()
	drain := a.pickCaller().drainNode(machine.ID)
	time.Sleep(drawDuration(a.random, 4*time.Second))
	if drain.Outcome == history.Acknowledged && processNumber != 0 && machine.GetProcessNumber() == processNumber {
		for _, last := range a.recorder.listStatuses() {
			if current := a.readManifest(last.Status.ID); current != nil && current.ExpiredAt == 0 &&
				current.Owner.Stream.Node == machine.ID {
				a.recorder.reportViolation("drained_node_has_tenant", "%s, but its stream %s owns the tenant of %s",
					drain, current.Owner.Stream, last)
			}
		}
	}
	a.trace.Printf("operator", "restart %s after its drain", machine.ID)
	machine.Stop(stopTimeout)
}

// auditTenant restores points of a random tenant from the store, whether or not the cluster answers.
func (a actor) auditTenant() {
	name := pickOne(a.random, a.pickName(), pickOne(a.random, a.listNames()...))
	status := a.pickCaller()
	status.timeout = time.Second
	if a.random.IntN(4) > 0 {
		status.getStatus(name)
	}
	if last := a.recorder.findStatus(name); last != nil {
		a.auditStatus(last)
		a.restoreFromStore(history.RestoreTime, last.Status, a.pickTime(last.Status), last)
		a.resumeRestore(last)
	}
}

// resumeRestore restores a recent time as a process would that was suspended after it had read the manifest.
func (a actor) resumeRestore(last *history.Call) {
	id := last.Status.ID
	key := catalog.ManifestKey(id)
	versions := a.versions.listEarlierVersions(key)
	if len(versions) == 0 || a.random.IntN(2) == 0 {
		return
	}
	earlier := lastcopy.DecodeManifest(key+".1", pickOne(a.random, versions...))
	point := chain.AtTime(chain.TimeOf(a.clock.Now().Add(-drawDuration(a.random, closingDelay))))
	call := &history.Call{Kind: history.RestoreTime, Name: last.Status.Name, Tenant: id, Point: point, Basis: last}
	a.runRestore(call, func(store objectstore.Store) (*restore.Reader, error) {
		return restore.NewReader(store, earlier, nil), nil
	})
}

// auditStatus restores txids that the status of call, if it has one, vouches for.
func (a actor) auditStatus(call *history.Call) {
	if call.Status != nil {
		a.restoreFromStore(history.RestorePublished, call.Status, chain.AtTxid(call.Status.BackupTxid), call)
		a.restoreFromStore(history.RestorePublished, call.Status, chain.AtTxid(a.pickListedTxid(call.Status)), call)
	}
}
