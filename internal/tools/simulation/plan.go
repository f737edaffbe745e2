package simulation

import (
	"fmt"
	"math/rand/v2"
	"time"

	"bilberry.dev/bilberry/internal/control/config"
)

// plan is what a seed enables. Each seed uses few kinds of operations and faults on few tenants,
// which produces a particular sequence of them far more often than a uniform mix does.
type plan struct {
	nodeCount  int
	roundCount int
	settings   config.Config
	// names are all the tenant names. The first one gets most of the operations and faults.
	names []string
	// idleName, if not empty, gets no write.
	idleName   string
	bulkWrites int
	// lastRound may be nil.
	lastRound *lastRound
	// maxBurstSize is the most requests that a client sends at almost the same time.
	maxBurstSize    int
	maxSyncDuration time.Duration
	// maxWastedLogBytes, unless it is zero, is small enough that log records are relocated.
	maxWastedLogBytes int64
	// writeInterval and operationInterval are the longest pauses of a client.
	writeInterval, operationInterval time.Duration

	operations    []operation
	faults        []fault
	damageTargets []string
	damageActions []string
}

func drawPlan(random *rand.Rand) plan {
	p := plan{
		nodeCount:         pickOne(random, 3, 3, 4),
		roundCount:        pickOne(random, 2, 3),
		settings:          config.Default(),
		names:             []string{"alpha", "beta", "gamma"}[:pickOne(random, 1, 2, 2, 3)],
		writeInterval:     pickOne(random, time.Second, 2*time.Second, 4*time.Second),
		operationInterval: pickOne(random, 2*time.Second, 4*time.Second, 10*time.Second),
		maxBurstSize:      pickOne(random, 1, 1, 4, 8),
		maxSyncDuration:   pickOne(random, 0, time.Millisecond, 5*time.Millisecond, 20*time.Millisecond),
		operations:        pickSubset(random, listOperations(), pickOne(random, 0.15, 0.3, 0.6)),
		faults:            pickFaults(random),
		damageTargets:     pickSubset(random, damageTargets, 0.5),
		damageActions:     pickSubset(random, damageActions, 0.4),
	}
	if random.IntN(5) == 0 {
		p.idleName = pickOne(random, p.names...)
	}
	if random.IntN(12) == 0 {
		p.bulkWrites = 1
	}
	if random.IntN(3) == 0 {
		p.lastRound = new(pickOne(random, listLastRounds()...))
	}
	if random.IntN(6) == 0 {
		p.maxWastedLogBytes = 32 << 10
	}
	p.settings.ShutdownTimeout = stopTimeout - 30*time.Second // The manual allows a stop 30 s more.
	p.settings.BackgroundWorkers = 2
	p.settings.Retention = pickOne(random, p.settings.Retention, p.settings.Retention, 40*time.Second, 90*time.Second)
	p.settings.GCGrace = pickOne(random, p.settings.GCGrace, 2*time.Second, 10*time.Second)
	p.settings.CompactionInterval = pickOne(random, p.settings.CompactionInterval, 4*time.Second, 15*time.Second)
	p.settings.VerifyInterval = pickOne(random, p.settings.VerifyInterval, p.settings.VerifyInterval,
		p.settings.VerifyInterval, 2*time.Minute)
	p.settings.IdleTimeout = pickOne(random, p.settings.IdleTimeout, 3*time.Second)
	p.settings.FailoverTimeout = pickOne(random, p.settings.FailoverTimeout, 10*time.Second)
	// The databases are small, so only these values make their copies sparse and give them standbys.
	p.settings.SparseThresholdBytes = pickOne(random, p.settings.SparseThresholdBytes, 0, 0)
	if p.settings.SparseThresholdBytes == 0 && p.nodeCount == 3 {
		p.settings.RewindSwitchBytes = 1
	}
	p.settings.StandbySizeBytes = pickOne(random, p.settings.StandbySizeBytes, p.settings.StandbySizeBytes, 1)
	p.settings.Acknowledge = pickOne(random, config.AcknowledgeReplica, config.AcknowledgeReplica,
		config.AcknowledgeReplica,
		config.AcknowledgeReplica, config.AcknowledgeStore)
	if p.settings.GCGrace < time.Hour || p.settings.VerifyInterval < time.Hour {
		p.settings.DormantAfter = time.Second
	}
	return p
}

// pickFaults enables each fault with its own probability, and at least two.
func pickFaults(random *rand.Rand) []fault {
	for scale := pickOne(random, 0.7, 1, 1.5); ; {
		var enabled []fault
		for _, candidate := range listFaults() {
			if random.Float64() < scale*candidate.probability {
				enabled = append(enabled, candidate)
			}
		}
		if len(enabled) >= 2 {
			return enabled
		}
	}
}

func (p plan) String() string {
	s := p.settings
	return fmt.Sprintf("nodes=%d rounds=%d names=%v idle=%q bulk_writes=%d last_round=%v ",
		p.nodeCount, p.roundCount, p.names, p.idleName, p.bulkWrites, p.lastRound) +
		fmt.Sprintf("max_burst_size=%d max_sync_duration=%s max_wasted_log_bytes=%d ",
			p.maxBurstSize, p.maxSyncDuration, p.maxWastedLogBytes) +
		fmt.Sprintf("operations=%v faults=%v damage_targets=%v damage_actions=%v ",
			p.operations, p.faults, p.damageTargets, p.damageActions) +
		fmt.Sprintf("retention=%s gc_grace=%s compaction_interval=%s verify_interval=%s ",
			s.Retention, s.GCGrace, s.CompactionInterval, s.VerifyInterval) +
		fmt.Sprintf("idle_timeout=%s failover_timeout=%s acknowledge=%s", s.IdleTimeout, s.FailoverTimeout, s.Acknowledge)
}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// pickSubset returns at least one of choices.
func pickSubset[T any](random *rand.Rand, choices []T, probability float64) []T {
	var subset []T
	for len(subset) == 0 {
		for _, choice := range choices {
			if random.Float64() < probability {
				subset = append(subset, choice)
			}
		}
	}
	return subset
}

// drawDuration returns a duration from 1 ns to limit.
func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return 1 + time.Duration(random.Int64N(int64(max(1, limit))))
}

// splitRandom returns a generator for another goroutine.
func splitRandom(random *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
}
