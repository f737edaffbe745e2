package service

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
)

// Resources is the resource use of a node's process.
type Resources struct {
	StartTime, CPUSeconds, ResidentBytes, HeapBytes, StackBytes, DescriptorCount float64
}

func (s *Service) fetchPath(ctx context.Context, node *Node, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(node.pool.address.String(), "/")+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+s.info.AdminToken)
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("GET %s: %w", request.URL, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s returned %s: %.200s", request.URL, response.Status, body)
	}
	return body, err
}

// ReadResources reads the process metrics of node.
func (s *Service) ReadResources(ctx context.Context, node *Node) (resources Resources, err error) {
	body, err := s.fetchPath(ctx, node, "/metrics")
	if err != nil {
		return resources, err
	}
	for name, field := range map[string]*float64{
		"process_cpu_seconds_total":     &resources.CPUSeconds,
		"process_resident_memory_bytes": &resources.ResidentBytes,
		"process_open_fds":              &resources.DescriptorCount,
		"process_start_time_seconds":    &resources.StartTime,
		"go_memstats_heap_alloc_bytes":  &resources.HeapBytes,
		"go_memstats_stack_inuse_bytes": &resources.StackBytes,
	} {
		_, rest, _ := strings.Cut(string(body), "\n"+name+" ")
		value, _, _ := strings.Cut(rest, "\n")
		if *field, err = strconv.ParseFloat(value, 64); err != nil {
			return resources, fmt.Errorf("metric %s of %s: %w", name, node.ID, err)
		}
	}
	return resources, nil
}

// ReadLiveResources is ReadResources after two garbage collections, which also empty the buffer pools.
func (s *Service) ReadLiveResources(ctx context.Context, node *Node) (Resources, error) {
	for range 2 {
		if _, err := s.fetchPath(ctx, node, "/debug/pprof/heap?gc=1"); err != nil {
			return Resources{}, err
		}
	}
	return s.ReadResources(ctx, node)
}

// ReadCPUSeconds returns the CPU time of all nodes, log replicas included.
func (s *Service) ReadCPUSeconds(ctx context.Context) (seconds float64, err error) {
	for _, node := range s.Nodes {
		resources, err := s.ReadResources(ctx, node)
		if err != nil {
			return 0, err
		}
		seconds += resources.CPUSeconds
	}
	return seconds, nil
}
