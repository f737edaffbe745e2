package bench

import (
	"context"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/bench/service"
)

const scrapeTimeout = 10 * time.Second

// measureNodes returns at the end of the measured interval and adds the median and maximum resource
// use of nodes. It leaves out a node that was unreachable at either end or restarted in between.
func (t *trial) measureNodes(ctx context.Context, run *load.Run, nodes []*service.Node) {
	ctx, cancel := context.WithTimeout(ctx, t.Duration+scrapeTimeout)
	defer cancel()
	var cores, megabytes, descriptors []measure.Number
	var mutex sync.Mutex
	var scrapers sync.WaitGroup
	for _, node := range nodes {
		scrapers.Go(func() {
			before, beforeErr := t.service.ReadResources(ctx, node)
			start := time.Now()
			run.SleepUntil(ctx, t.Duration)
			after, afterErr := t.service.ReadResources(ctx, node)
			if beforeErr != nil || afterErr != nil || before.StartTime != after.StartTime {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			cores = append(cores, measure.Number((after.CPUSeconds-before.CPUSeconds)/time.Since(start).Seconds()))
			megabytes = append(megabytes, measure.Number(after.ResidentBytes/1e6))
			descriptors = append(descriptors, measure.Number(after.DescriptorCount))
		})
	}
	scrapers.Wait()
	if t.result.Metrics.add("measured_node_count", float64(len(cores))); len(cores) == 0 {
		return
	}
	addSamples := func(unit string, samples []measure.Number) {
		t.result.Metrics.add("node_p50_"+unit, float64(measure.ComputePercentile(samples, 50)))
		t.result.Metrics.add("node_max_"+unit, float64(measure.ComputePercentile(samples, 100)))
	}
	addSamples("cpu_cores", cores)
	addSamples("resident_memory_mb", megabytes)
	addSamples("descriptor_count", descriptors)
}
