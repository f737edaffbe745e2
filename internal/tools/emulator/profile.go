package emulator

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// The values of Options.Profile.
const (
	// ProfileS3 reproduces the latency, bandwidth, error rate and request limits of S3.
	ProfileS3 = "s3"
	// ProfileNone adds nothing.
	ProfileNone = "none"
)

const (
	// The 99th and 99.9th percentiles of the standard normal distribution.
	normalP99  = 2.3263
	normalP999 = 3.0902
	maxLatency = 5 * time.Second

	partitionWritesPerSecond = 3500
	partitionReadsPerSecond  = 5500

	// pacingInterval is the time between two slices of a paced transfer.
	pacingInterval = 5 * time.Millisecond
)

type profile struct {
	writeLatency, readLatency latencyDistribution
	// Bandwidths are in bytes per second and connection; zero is unlimited.
	uploadBandwidth, downloadBandwidth float64
	errorProbability                   float64
	limitsPartitions                   bool
}

var profiles = map[string]profile{
	ProfileNone: {},
	ProfileS3: {
		writeLatency:    latencyDistribution{p50: 70, p99: 200, p999: 1000},
		readLatency:     latencyDistribution{p50: 30, p99: 90, p999: 130},
		uploadBandwidth: 45e6, downloadBandwidth: 90e6,
		errorProbability: 0.001,
		limitsPartitions: true,
	},
}

// ValidateProfile returns an error unless name is a profile.
func ValidateProfile(name string) error {
	if _, exists := profiles[name]; !exists {
		return fmt.Errorf("store profile is %q, expected %s or %s", name, ProfileS3, ProfileNone)
	}
	return nil
}

// latencyDistribution is log-normal with a separate slope above p99. Its fields are in milliseconds.
type latencyDistribution struct{ p50, p99, p999 float64 }

// computeLatency maps a standard normal deviate to a latency.
func (d latencyDistribution) computeLatency(deviate float64) time.Duration {
	if d.p50 == 0 {
		return 0
	}
	milliseconds := d.p50 * math.Pow(d.p99/d.p50, deviate/normalP99)
	if deviate > normalP99 {
		milliseconds = d.p99 * math.Pow(d.p999/d.p99, (deviate-normalP99)/(normalP999-normalP99))
	}
	return min(maxLatency, time.Duration(milliseconds*float64(time.Millisecond)))
}

func isWrite(method string) bool {
	return method == objectstore.MethodPut || method == objectstore.MethodDelete
}

func (p profile) sampleLatency(method string, random *rand.Rand) time.Duration {
	if isWrite(method) {
		return p.writeLatency.computeLatency(random.NormFloat64())
	}
	return p.readLatency.computeLatency(random.NormFloat64())
}

// delayExchange waits for duration, or returns errDisconnect if ctx ends first.
func delayExchange(ctx context.Context, duration time.Duration) error {
	if duration > 0 && !contextutil.Sleep(ctx, duration) {
		return errDisconnect
	}
	return nil
}

// takeTransferDuration returns how long a body of size bytes must take. It moves
// the delay of FaultSlowStream from the response to the transfer.
func (x *exchange) takeTransferDuration(size int64, bandwidth float64) (duration time.Duration) {
	if bandwidth > 0 {
		duration = time.Duration(float64(size) / bandwidth * float64(time.Second))
	}
	if x.fault.name == FaultSlowStream {
		x.responseDelay -= x.fault.delay
		duration += x.fault.delay
	}
	return duration
}

// paceTransfer calls copySlice for consecutive slices of size bytes, evenly over duration.
func paceTransfer(ctx context.Context, size int64, duration time.Duration, copySlice func(offset, length int64) error) error {
	sliceCount := max(1, min(size, int64(duration/pacingInterval)))
	deadline, offset := time.Now(), int64(0)
	for remainingCount := sliceCount; remainingCount > 0; remainingCount-- {
		deadline = deadline.Add(duration / time.Duration(sliceCount))
		if err := delayExchange(ctx, time.Until(deadline)); err != nil {
			return err
		}
		length := (size - offset) / remainingCount
		if err := copySlice(offset, length); err != nil {
			return err
		}
		offset += length
	}
	return nil
}

// partition is a set of requests that share a rate limit.
type partition struct {
	prefix  string
	isWrite bool
}

func (x *exchange) getPartition() partition {
	elements := strings.Split(x.key, "/")
	depth := len(elements) - 1
	if limit := x.server.options.PartitionDepth; limit > 0 {
		depth = min(depth, limit)
	}
	return partition{prefix: x.getName(strings.Join(elements[:depth], "/")), isWrite: isWrite(x.method)}
}

// partitionLimiter counts the requests of each partition in the current second.
type partitionLimiter struct {
	// shardCount emulators each receive an equal share of a partition's keys.
	shardCount int

	mutex  sync.Mutex
	second int64
	counts map[partition]int
}

// allowRequest counts each key of a batch deletion, as S3 does.
func (l *partitionLimiter) allowRequest(target partition, keyCount int, now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Unix() != l.second {
		l.second, l.counts = now.Unix(), map[partition]int{}
	}
	l.counts[target] += keyCount * max(1, l.shardCount)
	if target.isWrite {
		return l.counts[target] <= partitionWritesPerSecond
	}
	return l.counts[target] <= partitionReadsPerSecond
}
