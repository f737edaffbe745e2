package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

const (
	busyRate        = 2000
	largeClassBytes = 10e9
	// serverNeighborRate is the mean rate of the tenants beside the busy one: 515 txn/s over 49.
	serverNeighborRate = 515.0 / 49
	// fleetSteadyRate makes a fleet's mean 25 txn/s per tenant, or 500,000 txn/s over 20,000.
	fleetSteadyRate = 7.5
)

// Population holds the parameters of a set of tenants.
type Population struct {
	Seed        uint64
	TenantCount int
	Workload    *Workload
	// RateScale and SizeScale multiply each tenant's rate and size. They do not change its class.
	RateScale, SizeScale float64
}

// BuildTenant returns tenant number index with the scales applied.
func (p Population) BuildTenant(index int, class Class, sizeBytes, rate float64, burst Burst) Tenant {
	rateScale := p.RateScale * p.Workload.RateFactor
	burst.Rate *= rateScale
	return Tenant{
		Name: fmt.Sprintf("bench-%x-%d", p.Seed, index), Class: class, Workload: p.Workload,
		Seed: rand.NewPCG(p.Seed, uint64(index)).Uint64(), SizeBytes: int64(sizeBytes * p.SizeScale), Rate: rate * rateScale, Burst: burst,
	}
}

// buildIntermittent returns a tenant that is active for a fifth of the time.
func (p Population) buildIntermittent(index int, sizeBytes, meanRate float64, period time.Duration) Tenant {
	return p.BuildTenant(index, ClassIntermittent, sizeBytes, 0, Burst{Period: period, Duration: period / 5, Rate: 5 * meanRate})
}

// BuildServer returns the "one server" population. The first tenant has 1 GB and 2,000 txn/s. The
// others have 10 MB and mean rates from 1 to 20 txn/s, and every fifth of them is intermittent.
func (p Population) BuildServer() []Tenant {
	tenants := []Tenant{p.BuildTenant(0, ClassBusy, 1e9, busyRate, Burst{})}
	for index := 1; index < p.TenantCount; index++ {
		rate := 1 + 2*(serverNeighborRate-1)*float64(index)/float64(p.TenantCount)
		if index%5 == 0 {
			tenants = append(tenants, p.buildIntermittent(index, 10e6, rate, 30*time.Second))
		} else {
			tenants = append(tenants, p.BuildTenant(index, ClassSteady, 10e6, rate, Burst{}))
		}
	}
	return tenants
}

// BuildSkewed returns tenants of 10 MB that share totalRate in proportion to 1/sqrt(rank). The rate scales do not apply.
func (p Population) BuildSkewed(totalRate float64) []Tenant {
	var totalWeight float64
	for index := range p.TenantCount {
		totalWeight += 1 / math.Sqrt(float64(index+1))
	}
	tenants := make([]Tenant, p.TenantCount)
	for index := range tenants {
		tenants[index] = p.BuildTenant(index, ClassSteady, 10e6, 0, Burst{})
		tenants[index].Rate = totalRate / math.Sqrt(float64(index+1)) / totalWeight
	}
	return tenants
}

// BuildFleet returns tenants with log-normal sizes from 2 MB to 60 GB around a median of 30 MB.
// Of each 100, 1 is busy, 44 are steady with bursts, 30 are intermittent and 25 are dormant.
func (p Population) BuildFleet() []Tenant {
	random := rand.New(rand.NewPCG(p.Seed, math.MaxUint64))
	tenants := make([]Tenant, p.TenantCount)
	for index := range tenants {
		sizeBytes := min(60e9, max(2e6, 30e6*math.Exp(2*random.NormFloat64())))
		rateFactor := math.Exp(random.NormFloat64() - 0.5) // Log-normal with a mean of 1.
		// The multiplier interleaves the classes, so that a small population has all of them.
		switch percentile := index * 37 % 100; {
		case percentile == 0:
			tenants[index] = p.BuildTenant(index, ClassBusy, sizeBytes, busyRate, Burst{})
		case percentile <= 44:
			rate := fleetSteadyRate * rateFactor
			tenants[index] = p.BuildTenant(index, ClassSteady, sizeBytes, rate, Burst{Period: time.Minute, Duration: 2 * time.Second, Rate: 11 * rate})
		case percentile <= 74:
			tenants[index] = p.buildIntermittent(index, sizeBytes, 2*rateFactor, 100*time.Second)
		default:
			tenants[index] = p.BuildTenant(index, ClassDormant, sizeBytes, 0, Burst{})
		}
		if sizeBytes >= largeClassBytes {
			tenants[index].Class = ClassLarge
		}
	}
	return tenants
}
