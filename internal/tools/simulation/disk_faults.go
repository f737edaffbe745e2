package simulation

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

// diskState is what faults have done to the logs since the cluster last recovered. An undetectable
// fault of one copy, together with any fault of another, is beyond what a log of three copies can notice.
// So a round damages the logs of one disk, or erases several disks, which the nodes do notice.
type diskState int

const (
	disksIntact diskState = iota
	oneDiskDamaged
	severalDisksErased
)

// pickDisk returns the machine of the next disk fault.
func (a actor) pickDisk() *cluster.Machine { return cmp.Or(a.damagedMachine, a.pickMachine()) }

// recordDiskFault precedes a change on machine that may leave the databases among affectedFiles unusable.
// recordDiskFault completes fault, which needs only its Kind and Path.
func (a actor) recordDiskFault(machine *cluster.Machine, fault history.DiskFault, affectedFiles ...string) {
	a.oracle.BeforeDiskDamage(machine.ID)
	fault.Time, fault.Node, fault.ExceedsBound = a.clock.Now(), machine.ID, a.diskState == severalDisksErased
	for _, file := range affectedFiles {
		// A retired copy is the only complete one until the next owner is hydrated.
		if _, name, isRetired := strings.Cut(file, "/retired/"); isRetired {
			file = "tenants/" + strings.Replace(name, "-", "/", 1)
		}
		if id, found := parseTenantID(file); found && !slices.Contains(fault.Tenants, id) {
			fault.Tenants = append(fault.Tenants, id)
		}
	}
	a.recorder.changeHistory(func(h *history.History) { h.DiskFaults = append(h.DiskFaults, fault) })
}

// parseTenantID returns the id that follows "tenants/" in a key or a path.
func parseTenantID(keyOrPath string) (id chain.TenantID, found bool) {
	_, rest, _ := strings.Cut(keyOrPath, "tenants/")
	text, _, _ := strings.Cut(rest, "/")
	return id, id.UnmarshalText([]byte(text)) == nil
}

// pickDiskAndReduceCopies is pickDisk. It often first cuts the machine off from the store and from one
// other node, since a disk fault matters most while the last commits are in only two logs.
func (a actor) pickDiskAndReduceCopies() *cluster.Machine {
	machine := a.pickDisk()
	if peer := pickOne(a.random, a.cluster.Machines...); a.diskState == disksIntact && peer != machine &&
		a.random.IntN(4) > 0 {
		a.schedule.add(a.partitionFromStore(machine))
		a.schedule.add(a.killNode(peer))
		time.Sleep(drawDuration(a.random, 3*time.Second))
	}
	return machine
}

// crashAndDamageDisk keeps machine down, and lets damage change its disk.
func (a actor) crashAndDamageDisk(machine *cluster.Machine, damage func() string) injection {
	crash := pickOne[machineFault](a.random, actor.killNode, actor.cutPower)(a, machine)
	return injection{description: crash.description + " and " + damage(), heal: crash.heal}
}

// damageOneDisk is crashAndDamageDisk unless the round has had a disk fault.
// Sometimes the other nodes crash too, so that the intact copies return late.
func (a actor) damageOneDisk(machine *cluster.Machine, damage func() string) injection {
	if a.diskState != disksIntact {
		return injection{}
	}
	a.diskState = oneDiskDamaged
	if a.random.IntN(2) == 0 {
		a.crashAllNodes()
	}
	return a.crashAndDamageDisk(machine, damage)
}

func (a actor) eraseFiles(machine *cluster.Machine) func() string {
	return func() string {
		a.recordDiskFault(machine, history.DiskFault{Kind: history.DiskReplacement}, machine.ListFiles("")...)
		machine.Disk.Erase()
		return "erase its disk"
	}
}

func (a actor) eraseDisk() injection {
	machine := a.pickDiskAndReduceCopies()
	return a.damageOneDisk(machine, a.eraseFiles(machine))
}

func (a actor) eraseSeveralDisks() injection {
	if a.diskState != disksIntact || a.damagedMachine != nil {
		return injection{}
	}
	a.diskState = severalDisksErased
	order := a.random.Perm(len(a.cluster.Machines))
	for _, index := range order[:pickOne(a.random, 2, len(order))] {
		machine := a.cluster.Machines[index]
		a.schedule.add(a.crashAndDamageDisk(machine, a.eraseFiles(machine)))
	}
	return injection{description: "several disks are lost"}
}

// acceptLossEarly erases one disk and gives up on another, which later returns with commits beyond the accepted loss.
// As the manual requires, every node that the operator cannot reach is stopped.
func (a actor) acceptLossEarly() injection {
	if a.diskState != disksIntact || a.damagedMachine != nil || a.schedule.hasStall() || a.schedule.hasTrigger() {
		return injection{}
	}
	a.diskState = severalDisksErased
	erased := a.pickMachine()
	others := slices.DeleteFunc(slices.Clone(a.cluster.Machines),
		func(other *cluster.Machine) bool { return other == erased })
	a.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	// The third copy is missing while the last commits are made, so that they depend on the returning disk.
	lagging := a.killNode(others[0])
	outage := a.partitionFromStore(erased)
	time.Sleep(drawDuration(a.random, 1500*time.Millisecond))
	a.schedule.add(a.killNode(others[1]))
	crash := a.crashAndDamageDisk(erased, a.eraseFiles(erased))
	a.trace.Printf("fault", "%s, %s, then %s, and restart both", lagging.description, outage.description, crash.description)
	for _, injected := range []injection{lagging, outage, crash} {
		injected.heal()
	}
	time.Sleep(drawDuration(a.random, operatorDelay))
	for _, machine := range a.cluster.Machines {
		caller{a.run, others[0], 10 * time.Second}.acceptLoss(machine.ID)
	}
	return injection{description: "accept the loss of a disk that returns"}
}

// failNextSync is no damage to the disk: the node learns of the failure, and must not trust that data afterwards.
func (a actor) failNextSync() injection {
	machine := a.pickMachine()
	planned := &syncFailure{
		machine: machine, pathPattern: pickOne(a.random, "", ".log", ".log", "/tenants/"),
		seed: a.random.Uint64(), isFatal: a.random.IntN(2) == 0,
	}
	a.nextSyncFailure.Store(planned)
	return injection{
		description: fmt.Sprintf("fail the next fsync with %q on %s", planned.pathPattern, machine.ID),
		heal: func() {
			a.nextSyncFailure.Store(nil)
			machine.Disk.EvictCleanPages()
		},
	}
}

// syncFailure selects an fsync that fails. seed selects the sectors that it stores.
type syncFailure struct {
	machine     *cluster.Machine
	pathPattern string
	seed        uint64
	// isFatal ends the process, so that only the page cache remembers the failure.
	isFatal bool
}

// diskImage is a disk as it was at an earlier time.
type diskImage struct {
	memfs.Image
	time time.Time
}

func captureImage(machine *cluster.Machine) diskImage {
	return diskImage{machine.Disk.CaptureImage(), time.Now()}
}

// pickImage returns an image from the start of some round, or one that it takes now and lets age.
func (a actor) pickImage(machine *cluster.Machine) diskImage {
	if a.random.IntN(3) == 0 {
		return pickOne(a.random, a.images[machine]...)
	}
	image := captureImage(machine)
	time.Sleep(drawDuration(a.random, 4*time.Second))
	return image
}

func (a actor) rollBackDisk() injection {
	machine := a.pickDiskAndReduceCopies()
	image := a.pickImage(machine)
	return a.damageOneDisk(machine, func() string {
		a.recordDiskFault(machine, history.DiskFault{Kind: history.DiskReplacement}, machine.ListFiles("")...)
		machine.Disk.RestoreImage(image.Image)
		return fmt.Sprintf("roll its disk back by %s", time.Since(image.time))
	})
}

// flipByte prefers the end of the data, which in a log is what the store may lack.
func (a actor) flipByte(machine *cluster.Machine, kind history.DiskFaultKind, files []string) string {
	files = slices.DeleteFunc(files, func(file string) bool {
		end, _ := machine.Disk.FindDataEnd(file)
		return end == 0
	})
	if len(files) == 0 {
		return "find no file to flip a byte in"
	}
	file := pickOne(a.random, pickOne(a.random, files...), files[len(files)-1])
	end, _ := machine.Disk.FindDataEnd(file)
	offset := end - 1 - a.random.Int64N(max(1, min(end, pickOne(a.random, 8<<10, end))))
	if strings.HasPrefix(file, cluster.DataDirectory+"/log/") {
		a.recordDiskFault(machine, history.DiskFault{Kind: kind, Path: file}, machine.ListFiles("tenants/")...) // Any of them may need the log.
	} else {
		a.recordDiskFault(machine, history.DiskFault{Kind: kind, Path: file}, file)
	}
	return fmt.Sprintf("flip byte %d of %d in %s of %s (error: %v)", offset, end, file, machine.ID,
		machine.Disk.FlipByte(file, offset))
}

func (a actor) flipLogByte() injection {
	machine := a.pickDiskAndReduceCopies()
	flip := func() string {
		a.damagedMachine = machine
		files := machine.ListFiles(pickOne(a.random, "log/", "log/", "replicas/"))
		if a.random.IntN(4) > 0 {
			files = slices.DeleteFunc(files, func(file string) bool { return path.Ext(file) != ".log" })
		}
		return a.flipByte(machine, history.LogDamage, files)
	}
	if a.diskState != disksIntact || a.random.IntN(3) > 0 {
		return a.damageOneDisk(machine, flip)
	}
	a.diskState = oneDiskDamaged
	return injection{description: flip()}
}

// flipTenantByte damages a database file while its node may be running.
func (a actor) flipTenantByte() injection {
	machine := a.pickMachine()
	return injection{description: a.flipByte(machine, history.DatabaseDamage, machine.ListFiles("tenants/"))}
}

// loseTenantWrites gives the tenants' files older content while their node may be running.
func (a actor) loseTenantWrites() injection {
	machine := a.pickMachine()
	image := a.pickImage(machine)
	files := machine.ListFiles("tenants/")
	a.recordDiskFault(machine, history.DiskFault{Kind: history.DatabaseDamage}, files...)
	files = slices.DeleteFunc(files, func(file string) bool { return machine.Disk.RestoreFile(image.Image, file) != nil })
	return injection{description: fmt.Sprintf("roll %d tenant files of %s back by %s", len(files), machine.ID,
		time.Since(image.time))}
}

func (a actor) fillDisk(machine *cluster.Machine) injection {
	freeBytes := pickOne[int64](a.random, 1, 64<<10, 2*a.plan.settings.MinFreeDiskBytes)
	a.monitor.RecordDiskLimit(machine.ID)
	machine.Disk.SetCapacity(machine.Disk.UsedBytes() + freeBytes)
	return injection{
		description: fmt.Sprintf("leave %d free bytes on %s", freeBytes, machine.ID),
		heal:        func() { machine.Disk.SetCapacity(0) },
	}
}

func (a actor) slowDisk(machine *cluster.Machine) injection {
	return a.limitDiskSpeed(machine, pickOne(a.random, 50*time.Millisecond, 300*time.Millisecond, 3*time.Second))
}

func (a actor) limitDiskSpeed(machine *cluster.Machine, limit time.Duration) injection {
	machine.SetMaxSyncDuration(limit)
	return injection{
		description: fmt.Sprintf("let each fsync of %s take up to %s", machine.ID, limit),
		heal:        func() { machine.SetMaxSyncDuration(a.plan.maxSyncDuration) },
		isStall:     true,
	}
}
