package engine

import (
	"errors"
	"math"
	"slices"

	"github.com/ncruces/go-sqlite3"
)

const floatBytes = 8

var (
	errPercentileMemory = errors.New("median and percentile keep 8 bytes for each row, which exceeds the memory limit")
	errPercentileRank   = errors.New("the second argument of percentile must be a number from 0 to 100")
)

// valueBudget charges byteCount bytes outside SQLite's heap, or releases them if it is negative. It returns false for a refusal.
type valueBudget func(byteCount int64) bool

// percentile implements median(x) and percentile(x, rank). Those of the binding keep their values without a limit.
type percentile struct {
	budget valueBudget
	values []float64
	rank   float64
}

func (p *percentile) Step(call sqlite3.Context, arguments ...sqlite3.Value) {
	if p.rank = 50; len(arguments) > 1 {
		if p.rank = arguments[1].Float(); !isNumber(arguments[1]) || p.rank < 0 || p.rank > 100 {
			p.rank = 0 // SQLite still calls Value.
			call.ResultError(errPercentileRank)
			return
		}
	}
	if !isNumber(arguments[0]) {
		return
	}
	if count := len(p.values); count == cap(p.values) {
		if !p.budget(int64(count+1) * floatBytes) {
			call.ResultError(errPercentileMemory)
			return
		}
		p.values = append(make([]float64, 0, 2*count+1), p.values...)
	}
	p.values = append(p.values, arguments[0].Float())
}

// Value interpolates between the two nearest values.
func (p *percentile) Value(call sqlite3.Context) {
	if len(p.values) == 0 {
		return
	}
	slices.Sort(p.values)
	index, fraction := math.Modf(p.rank * float64(len(p.values)-1) / 100)
	result := p.values[int(index)]
	if fraction > 0 && p.values[int(index)+1] != result {
		// The conversions keep the compiler from fusing the operations on some processors.
		result = float64(result*(1-fraction)) + float64(p.values[int(index)+1]*fraction)
	}
	call.ResultFloat(result)
}

// Close implements io.Closer, which the binding calls at the end of each group.
func (p *percentile) Close() error {
	p.budget(-int64(cap(p.values)) * floatBytes)
	return nil
}
