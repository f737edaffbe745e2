package emulator

import (
	"strings"
	"sync"

	"bilberry.dev/bilberry/internal/tools/emulator/diskstore"
)

// maxClientCount bounds Stats.Clients; further clients appear only in the totals.
const maxClientCount = 10_000

var keyKinds = []struct{ marker, kind string }{
	{"/snapshots/", "snapshot"}, {"/segments/", "segment"}, {"/packs/", "pack"}, {"/index", "index"}, {"/manifest", "manifest"},
}

// ClassifyKey returns the kind of key: snapshot, segment, pack, index, manifest or other.
func ClassifyKey(key string) string {
	for _, candidate := range keyKinds {
		if strings.Contains(key, candidate.marker) {
			return candidate.kind
		}
	}
	return "other"
}

// Traffic counts requests by method, failed ones included, and bytes of object content.
type Traffic struct {
	Requests      map[string]int64 `json:"requests"`
	BytesReceived int64            `json:"bytes_received"`
	BytesSent     int64            `json:"bytes_sent"`
}

func (t *Traffic) add(other Traffic) {
	if t.Requests == nil {
		t.Requests = map[string]int64{}
	}
	for _, method := range allMethods {
		t.Requests[method] += other.Requests[method]
	}
	t.BytesReceived += other.BytesReceived
	t.BytesSent += other.BytesSent
}

// Totals is the traffic since the emulator started and the data that it holds now.
type Totals struct {
	Traffic
	diskstore.Usage
}

func (t *Totals) add(other Totals) {
	t.Traffic.add(other.Traffic)
	t.BytesStored += other.BytesStored
	t.ObjectCount += other.ObjectCount
}

// Stats is the result of GET /_emulator/stats.
type Stats struct {
	Totals
	// Throttled counts the SlowDown responses.
	Throttled int64 `json:"throttled"`
	// Faults counts the requests for which a rule fired.
	Faults map[Fault]int64 `json:"faults"`
	// Kinds is keyed by the result of ClassifyKey.
	Kinds map[string]Totals `json:"kinds"`
	// Clients is keyed by client id, which is empty for other tools.
	Clients map[string]Traffic `json:"clients"`
}

// Add merges other, such as another shard's statistics, into s. It retains none of other's maps.
func (s *Stats) Add(other Stats) {
	s.allocateMaps()
	s.add(other.Totals)
	s.Throttled += other.Throttled
	for fault, count := range other.Faults {
		s.Faults[fault] += count
	}
	for kind, totals := range other.Kinds {
		s.addToKind(kind, totals)
	}
	for client, traffic := range other.Clients {
		s.addToClient(client, traffic)
	}
}

func (s *Stats) allocateMaps() {
	if s.Faults == nil {
		s.Faults, s.Kinds, s.Clients = map[Fault]int64{}, map[string]Totals{}, map[string]Traffic{}
	}
}

func (s *Stats) addToKind(kind string, totals Totals) {
	sum := s.Kinds[kind]
	sum.add(totals)
	s.Kinds[kind] = sum
}

func (s *Stats) addToClient(client string, traffic Traffic) {
	if sum, exists := s.Clients[client]; exists || len(s.Clients) < maxClientCount {
		sum.add(traffic)
		s.Clients[client] = sum
	}
}

type trafficRecorder struct {
	mutex sync.Mutex
	stats Stats
}

func (r *trafficRecorder) recordRequest(x *exchange) {
	r.recordTraffic(x, Traffic{Requests: map[string]int64{x.method: 1}}, x.fault.name)
}

func (r *trafficRecorder) recordBytes(x *exchange, received, sent int64) {
	r.recordTraffic(x, Traffic{BytesReceived: received, BytesSent: sent}, "")
}

func (r *trafficRecorder) recordTraffic(x *exchange, traffic Traffic, fault Fault) {
	kind := ClassifyKey(x.key)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stats.allocateMaps()
	r.stats.Traffic.add(traffic)
	r.stats.addToKind(kind, Totals{Traffic: traffic})
	r.stats.addToClient(x.client, traffic)
	if fault != "" {
		r.stats.Faults[fault]++
	}
}

func (r *trafficRecorder) recordThrottle() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stats.Throttled++
}

// ReadStats returns the traffic so far and the amount of stored data.
func (s *service) ReadStats() (Stats, error) {
	var stats Stats
	s.traffic.mutex.Lock()
	stats.Add(s.traffic.stats)
	s.traffic.mutex.Unlock()
	usageByKind, err := s.objects.ReadUsage()
	for kind, usage := range usageByKind {
		stats.add(Totals{Usage: usage})
		stats.addToKind(kind, Totals{Usage: usage})
	}
	return stats, err
}
