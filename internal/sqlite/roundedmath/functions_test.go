package roundedmath

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type testFunction struct {
	rounded, standard func(x, y float64) float64
	formula           formula
}

func newUnaryFunction(rounded, standard func(float64) float64, formula formula) testFunction {
	return testFunction{func(x, _ float64) float64 { return rounded(x) }, func(x, _ float64) float64 { return standard(x) }, formula}
}

var testFunctions = map[string]testFunction{
	"exp": newUnaryFunction(Exp, math.Exp, expFormula), "log": newUnaryFunction(Log, math.Log, logFormula),
	"log2": newUnaryFunction(Log2, math.Log2, log2Formula), "log10": newUnaryFunction(Log10, math.Log10, log10Formula),
	"sin": newUnaryFunction(Sin, math.Sin, sinFormula), "cos": newUnaryFunction(Cos, math.Cos, cosFormula),
	"tan": newUnaryFunction(Tan, math.Tan, tanFormula), "atan": newUnaryFunction(Atan, math.Atan, atan2Formula),
	"asin": newUnaryFunction(Asin, math.Asin, asinFormula), "acos": newUnaryFunction(Acos, math.Acos, acosFormula),
	"sinh": newUnaryFunction(Sinh, math.Sinh, sinhFormula), "cosh": newUnaryFunction(Cosh, math.Cosh, coshFormula),
	"tanh": newUnaryFunction(Tanh, math.Tanh, tanhFormula), "asinh": newUnaryFunction(Asinh, math.Asinh, asinhFormula),
	"acosh": newUnaryFunction(Acosh, math.Acosh, acoshFormula), "atanh": newUnaryFunction(Atanh, math.Atanh, atanhFormula),
	"pow": {Pow, math.Pow, powFormula}, "atan2": {Atan2, math.Atan2, atan2Formula},
	"logbase": {LogBase, func(base, x float64) float64 { return math.Log(x) / math.Log(base) }, logBaseFormula},
}

// BILBERRY_MATH_REFERENCE may name a larger output of testdata/generate.py.
func TestResultsEqualThoseOfMpmath(t *testing.T) {
	content, err := os.ReadFile(cmp.Or(os.Getenv("BILBERRY_MATH_REFERENCE"), "testdata/reference.txt"))
	require.NoError(t, err)
	testedNames := map[string]bool{}
	for line := range strings.Lines(string(content)) {
		fields := strings.Fields(line)
		var values [3]float64
		for index := range values {
			values[index], err = strconv.ParseFloat(fields[index+1], 64)
			require.NoError(t, err)
		}
		if actual := testFunctions[fields[0]].rounded(values[0], values[1]); actual != values[2] {
			t.Errorf("%s: the result is %x", strings.TrimSpace(line), actual)
		}
		testedNames[fields[0]] = true
	}
	require.Len(t, testedNames, len(testFunctions))
}

func TestSpecialCasesEqualThoseOfPackageMath(t *testing.T) {
	specials := []float64{0, math.Copysign(0, -1), math.Inf(1), math.Inf(-1), math.NaN()}
	for name, function := range testFunctions {
		for _, x := range append(specials, 1, -1, 3, -3, 0.5, -0.5) {
			for _, y := range append(specials, 1, -1, 3, -3, 0.5, -0.5) {
				expected, actual := function.standard(x, y), function.rounded(x, y)
				if expected != 0 && isFinite(expected) {
					assert.InEpsilon(t, expected, actual, 1e-15, "%s(%v, %v)", name, x, y)
				} else {
					assert.Equal(t, strconv.FormatFloat(expected, 'g', -1, 64), strconv.FormatFloat(actual, 'g', -1, 64), "%s(%v, %v)", name, x, y)
				}
			}
		}
	}
}

// A reference cannot show that the bound is too small, because few results are that near a midpoint.
func TestErrorOfDoubleDoubleFormulasIsFarBelowItsBound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawArgument := func() float64 {
		return []float64{
			random.Float64(), 700 * random.Float64(), math.Exp2(75*random.Float64() - 27), 1 + (random.Float64()-0.5)*math.Exp2(-50*random.Float64()),
			math.Round(math.Exp2(44*random.Float64())) * math.Pi / 2,
		}[random.IntN(5)]
	}
	for _, name := range slices.Sorted(maps.Keys(testFunctions)) {
		function, maxError := testFunctions[name], 0.0
		for sampleCount := 0; sampleCount < 2000; {
			x, y := drawArgument(), drawArgument()
			if name == "pow" {
				y = (1340*random.Float64() - 635) / math.Log(x)
			}
			if !isFinite(function.standard(x, y)) || !isFinite(y) {
				continue
			}
			if fast := function.formula.fast(doubleDouble{high: x}, doubleDouble{high: y}); isFinite(fast.high) && fast.high != 0 {
				precise := function.formula.precise(newBigNumber(x), newBigNumber(y))
				difference := newBigNumber(fast.high).add(newBigNumber(fast.low)).subtract(precise)
				maxError, sampleCount = max(maxError, math.Abs(difference.divide(precise).approximate())), sampleCount+1
			}
		}
		t.Logf("%s: 2^%.1f", name, math.Log2(maxError))
		assert.Less(t, maxError, maxRelativeError/256, name)
	}
}

func BenchmarkFunctions(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(testFunctions)) {
		for version, function := range map[string]func(x, y float64) float64{
			"rounded": testFunctions[name].rounded, "standard": testFunctions[name].standard,
		} {
			b.Run(name+"/"+version, func(b *testing.B) {
				for x := 0.0; b.Loop(); {
					if x += math.Phi - 1; x > 1 {
						x--
					}
					if name == "acosh" {
						function(1+x, 0)
					} else {
						function(x, 1.7)
					}
				}
			})
		}
	}
}
