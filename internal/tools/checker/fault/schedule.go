// Package fault draws a seeded schedule of overlapping faults and injects it into a cluster.
package fault

import (
	"math/rand/v2"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/tools/checker/driver"
	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// The names of the faults.
const (
	nameKill      = "kill"
	nameKillAll   = "kill_all"
	nameRestart   = "restart"
	namePause     = "pause"
	nameEmptyDisk = "empty_disk"
	nameCopyDisk  = "kill_and_copy_disk"
	nameOldDisk   = "old_disk"
	nameFullDisk  = history.FaultFullDisk

	nameIsolate   = "partition_node"
	nameInbound   = "partition_inbound"
	nameOutbound  = "partition_outbound"
	nameSplit     = "partition_halves"
	nameLink      = "partition_link"
	nameReset     = "connection_reset"
	nameStoreLink = history.FaultStorePartition

	// nameStaleOwner stands for two faults; see drawStaleOwner.
	nameStaleOwner = "stale_owner"

	nameStoreRefusal = history.FaultRefusedUploads
	nameStoreRule    = "store_rule"
	nameStoreOutage  = "store_outage"
	nameStoreKill    = "store_kill"
	nameDamage       = "damage"
)

const (
	maxOffset     = 2 * time.Second
	maxDuration   = 4 * time.Second
	maxRoundDelay = 2500 * time.Millisecond
)

// fault is one scheduled fault.
type fault struct {
	name string
	// offset is from the start of the round.
	offset, duration time.Duration
	// nodes is a permutation of the node indexes. A fault of one node affects the first.
	nodes []int
	// targetsOwner moves the owner of the busiest or damaged tenant to the front of nodes when the round starts.
	targetsOwner bool
	// rule is for nameStoreRule. If isNodeSpecific is set, it applies to one node.
	rule           emulator.Rule
	isNodeSpecific bool
	// objectKind and action are for nameDamage.
	objectKind, action string
	// requestsVerification makes a verify request follow the damage at once.
	requestsVerification bool
}

// round is a set of overlapping faults. The next round starts delay after they end, recovered or not.
type round struct {
	// requiresRecovery makes the round wait for a fully recovered cluster. That
	// keeps disk loss and damage within the limits of the promises.
	requiresRecovery bool
	// faults has damage only as its first element. Such a round ends once the damage is repaired.
	faults []fault
	delay  time.Duration
}

// shuffledCycle yields every element once before any repeats, so that a short run covers them.
type shuffledCycle[T any] struct{ elements, remaining []T }

func (c *shuffledCycle[T]) drawElement(random *rand.Rand) (element T) {
	if len(c.remaining) == 0 {
		for _, index := range random.Perm(len(c.elements)) {
			c.remaining = append(c.remaining, c.elements[index])
		}
	}
	element, c.remaining = c.remaining[0], c.remaining[1:]
	return element
}

// schedule is an endless sequence of rounds that depends only on the seed and the node count.
type schedule struct {
	random                                            *rand.Rand
	nodeCount                                         int
	names, episodes, objectKinds, actions, keyMarkers shuffledCycle[string]
	storeFaults                                       shuffledCycle[emulator.Fault]
	// permanent holds the faults that start after the last round and never end.
	permanent []fault
	// recordDamage and overlappingDamage draw the two rounds that end a damage episode. Each has
	// its own random stream and cycles, so that they take no fault away from the other rounds.
	recordDamage, overlappingDamage *schedule
}

func newSchedule(seed uint64, nodeCount int) *schedule {
	s := newScheduleStream(seed, 0, nodeCount)
	s.recordDamage, s.overlappingDamage = newScheduleStream(seed, 1, nodeCount), newScheduleStream(seed, 2, nodeCount)
	s.recordDamage.objectKinds.elements = []string{driver.ObjectNameBinding, driver.ObjectStreamIndex, driver.ObjectArchive}
	s.overlappingDamage.objectKinds.elements = slices.Concat(s.objectKinds.elements, s.recordDamage.objectKinds.elements)
	return s
}

func newScheduleStream(seed, streamIndex uint64, nodeCount int) *schedule {
	s := &schedule{random: rand.New(rand.NewPCG(seed, streamIndex)), nodeCount: nodeCount}
	s.names.elements = []string{
		nameKill, nameKill, nameKill, nameKillAll, nameRestart, namePause, namePause, nameFullDisk,
		nameIsolate, nameInbound, nameOutbound, nameSplit, nameLink, nameLink, nameReset, nameStoreLink, nameStaleOwner, nameStaleOwner,
	}
	s.episodes.elements = []string{nameEmptyDisk, nameOldDisk, nameDamage, nameDamage, nameStoreOutage, nameStoreKill}
	s.objectKinds.elements = []string{driver.ObjectSnapshot, driver.ObjectSegment, driver.ObjectPack, driver.ObjectManifest}
	s.actions.elements = []string{emulator.DamageDelete, emulator.DamageTruncate, emulator.DamageFlip}
	s.keyMarkers.elements = []string{"/snapshots/", "/snapshots/", "/segments/", "/packs/", "/index", "/manifest"}
	s.storeFaults.elements = emulator.ListFaults()
	permanentNames := []string{nameKill, namePause, nameIsolate, nameEmptyDisk}
	s.permanent = []fault{
		s.drawFault(permanentNames[s.random.IntN(len(permanentNames))]),
		{name: nameStoreRule, rule: emulator.Rule{Fault: emulator.FaultStaleListing}},
		{name: nameStoreRule, rule: emulator.Rule{Fault: emulator.FaultUnavailable, Probability: new(0.02)}},
		{name: nameStoreRule, rule: emulator.Rule{Fault: emulator.FaultLostResponse, Probability: new(0.02)}},
	}
	return s
}

func (s *schedule) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *schedule) drawFault(name string) fault {
	drawn := fault{name: name, offset: s.drawDuration(maxOffset), duration: s.drawDuration(maxDuration), nodes: s.random.Perm(s.nodeCount)}
	if s.random.IntN(3) == 0 || name == nameKillAll || name == nameStoreKill {
		drawn.duration /= 8 // Shorter than suspect_timeout.
	}
	drawn.targetsOwner = name == nameEmptyDisk || s.random.IntN(3) == 0 && name != nameCopyDisk && name != nameOldDisk
	switch name {
	case nameStoreRefusal:
		drawn.duration = maxDuration
		drawn.rule = emulator.Rule{Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: s.keyMarkers.drawElement(s.random)}
	case nameStoreRule:
		drawn.isNodeSpecific = s.random.IntN(3) == 0
		drawn.rule = emulator.Rule{Fault: s.storeFaults.drawElement(s.random), Probability: new(0.05 + 0.35*s.random.Float64())}
		switch drawn.rule.Fault {
		case emulator.FaultTimeout, emulator.FaultSlowStream:
			drawn.rule.DelayMilliseconds = float64(100 + s.random.IntN(1500))
		case emulator.FaultDelayedApply:
			drawn.rule.DelayMilliseconds = float64(100 + s.random.IntN(6000))
		}
	case nameDamage:
		drawn.offset, drawn.objectKind, drawn.action = 0, s.objectKinds.drawElement(s.random), s.actions.drawElement(s.random)
	}
	return drawn
}

// drawRound returns a round of the faults in firstNames, followed by random ones.
func (s *schedule) drawRound(requiresRecovery bool, firstNames ...string) round {
	names := slices.Concat(firstNames, []string{nameStoreRule, nameStoreRule})
	for range 2 + s.random.IntN(4) {
		names = append(names, s.names.drawElement(s.random))
	}
	drawn := round{requiresRecovery: requiresRecovery, delay: s.drawDuration(maxRoundDelay)}
	// A refused index or manifest would prevent the failover that makes an owner stale.
	if !slices.Contains(names, nameStaleOwner) {
		names = append(names, nameStoreRefusal)
	}
	for _, name := range names {
		if name == nameStaleOwner {
			drawn.faults = append(drawn.faults, s.drawStaleOwner()...)
		} else {
			drawn.faults = append(drawn.faults, s.drawFault(name))
		}
	}
	return drawn
}

// drawStaleOwner silences an owner past its failover, and keeps it from the
// store for longer, so that only its replicas can tell it that it is fenced.
func (s *schedule) drawStaleOwner() []fault {
	silence := s.drawFault([]string{namePause, nameIsolate}[s.random.IntN(2)])
	silence.offset, silence.duration, silence.targetsOwner = silence.offset/2, maxDuration+time.Second, true
	partition := silence
	partition.name, partition.duration = nameStoreLink, silence.duration+time.Second
	return []fault{silence, partition}
}

func (s *schedule) drawOldDiskEpisode() []round {
	copying, restoring := s.drawRound(false, nameCopyDisk), s.drawRound(true, nameOldDisk)
	nodes := copying.faults[0].nodes
	restoring.faults[0].nodes = nodes
	for index := range restoring.faults {
		// The image cannot be copied to a full disk.
		if other := &restoring.faults[index]; other.name == nameFullDisk {
			other.nodes, other.targetsOwner = slices.Concat(nodes[1:], nodes[:1]), false
		}
	}
	return []round{copying, restoring}
}

// drawEpisode returns the next few rounds.
func (s *schedule) drawEpisode() []round {
	switch name := s.episodes.drawElement(s.random); name {
	case nameOldDisk:
		return s.drawOldDiskEpisode()
	case nameEmptyDisk:
		return []round{s.drawRound(false), s.drawRound(true, name)}
	case nameStoreKill:
		return []round{s.drawRound(false), s.drawRound(false, name)}
	case nameDamage:
		return []round{s.drawRound(false), s.drawQuietRound(name), s.recordDamage.drawQuietRound(name), s.overlappingDamage.drawOverlappingDamageRound()}
	default:
		return []round{s.drawRound(false), s.drawQuietRound(name)}
	}
}

// drawQuietRound returns a round with one fault, on a recovered cluster.
func (s *schedule) drawQuietRound(name string) round {
	return round{requiresRecovery: true, faults: []fault{s.drawFault(name)}}
}
