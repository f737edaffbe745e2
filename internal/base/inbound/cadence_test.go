package inbound

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSequentialClientIsRecognizedDespitePauses(t *testing.T) {
	var cadence Cadence
	now := time.Now()
	for index := range 1000 {
		if now = now.Add(time.Millisecond); index%50 == 49 {
			now = now.Add(time.Second)
		}
		assert.Equal(t, index >= sequentialScore, cadence.BeginRequest(now), index)
		cadence.EndRequest(now)
	}
}

func TestConnectionPoolOfIndependentClientsIsRarelySequential(t *testing.T) {
	const requestCount, commitInterval = 100_000, 5 * time.Millisecond
	for _, rate := range []float64{100, 500, 2500, 10_000} {
		random, now, sequentialCount := rand.New(rand.NewPCG(1, 1)), time.Now(), 0
		var idle, waiting []*Cadence
		for commitTime, index := now, 0; index < requestCount; index++ {
			now = now.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
			for ; commitTime.Before(now); commitTime = commitTime.Add(commitInterval) {
				for _, connection := range waiting {
					connection.EndRequest(commitTime)
				}
				idle, waiting = append(idle, waiting...), nil
			}
			connection := new(Cadence)
			if last := len(idle) - 1; last >= 0 {
				connection, idle = idle[last], idle[:last]
			}
			if waiting = append(waiting, connection); connection.BeginRequest(now) {
				sequentialCount++
			}
		}
		assert.Less(t, sequentialCount, requestCount/100, rate)
	}
}
