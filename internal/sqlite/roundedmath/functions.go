// Package roundedmath has elementary functions that return the float64 nearest to the exact result, with ties to even.
// Their results are therefore the same on every processor, unlike those of package math, whose special cases they share.
//
// Each function evaluates its formula in double-double arithmetic, and again with 320 bits in the rare case
// that the error bound of the first result includes the midpoint between two floats.
package roundedmath

import (
	"math"
	"math/big"
)

const (
	// Below identityLimit, x^3/3 is less than half a unit in the last place of x.
	identityLimit = 0x1p-27
	// Beyond these exponents of e, every result overflows or underflows.
	maxExponent, minExponent = 711, -746
	// Above tanhLimit, tanh rounds to 1.
	tanhLimit = 20
)

// formula has the two instances of one generic function. A unary one ignores its second argument.
type formula struct {
	fast    func(x, y doubleDouble) doubleDouble
	precise func(x, y bigNumber) bigNumber
}

func (f formula) evaluate(x, y float64) float64 {
	if result := f.fast(doubleDouble{high: x}, doubleDouble{high: y}); result.hasCertainRounding() {
		return result.high
	}
	return f.precise(newBigNumber(x), newBigNumber(y)).round()
}

// evaluateOdd is evaluate for a function with f(-x) = -f(x), whose series starts with x.
func (f formula) evaluateOdd(x float64) float64 {
	if math.Abs(x) < identityLimit {
		return x
	}
	return math.Copysign(1, x) * f.evaluate(math.Abs(x), 0)
}

func isFinite(x float64) bool { return math.Abs(x) <= math.MaxFloat64 }

func isPositive(x float64) bool { return x > 0 && isFinite(x) }

// Exp returns e^x.
func Exp(x float64) float64 {
	if x > minExponent && x < maxExponent {
		return expFormula.evaluate(x, 0)
	}
	return math.Exp(x)
}

// Log returns the natural logarithm of x.
func Log(x float64) float64 {
	if !isPositive(x) {
		return math.Log(x)
	}
	return logFormula.evaluate(x, 0)
}

// Log2 returns the binary logarithm of x.
func Log2(x float64) float64 {
	if !isPositive(x) {
		return math.Log(x)
	}
	return log2Formula.evaluate(x, 0)
}

// Log10 returns the decimal logarithm of x.
func Log10(x float64) float64 {
	if !isPositive(x) {
		return math.Log(x)
	}
	return log10Formula.evaluate(x, 0)
}

// LogBase returns the logarithm of x to base.
func LogBase(base, x float64) float64 {
	if !isPositive(x) || !isPositive(base) || base == 1 {
		return math.Log(x) / math.Log(base)
	}
	return logBaseFormula.evaluate(base, x)
}

// Pow returns x^y.
func Pow(x, y float64) float64 {
	switch {
	case y == 2:
		return x * x
	case x == 0 || !isFinite(x) || !isFinite(y):
		return math.Pow(x, y)
	case x < 0 && y != math.Trunc(y):
		return math.NaN()
	case x < 0 && math.Mod(y, 2) != 0:
		return -Pow(-x, y)
	}
	x = math.Abs(x)
	// Log2, unlike Log, is accurate for a subnormal x on every processor. Near 1 the reverse holds.
	exponent := y * math.Log2(x) * math.Ln2
	if x > 0.5 {
		exponent = y * math.Log(x)
	}
	if exponent <= minExponent || exponent >= maxExponent {
		return math.Exp(exponent)
	}
	return powFormula.evaluate(x, y)
}

// Sin returns the sine of x.
func Sin(x float64) float64 {
	if !isFinite(x) {
		return math.NaN()
	}
	return sinFormula.evaluateOdd(x)
}

// Cos returns the cosine of x.
func Cos(x float64) float64 {
	if !isFinite(x) {
		return math.NaN()
	}
	return cosFormula.evaluate(math.Abs(x), 0)
}

// Tan returns the tangent of x.
func Tan(x float64) float64 {
	if !isFinite(x) {
		return math.NaN()
	}
	return tanFormula.evaluateOdd(x)
}

// Asin returns the arcsine of x.
func Asin(x float64) float64 {
	if math.Abs(x) <= 1 {
		return asinFormula.evaluateOdd(x)
	}
	return math.NaN()
}

// Acos returns the arccosine of x.
func Acos(x float64) float64 {
	if math.Abs(x) <= 1 {
		return acosFormula.evaluate(x, 0)
	}
	return math.NaN()
}

// Atan returns the arctangent of x.
func Atan(x float64) float64 { return Atan2(x, 1) }

// Atan2 returns the angle of the point (x, y).
func Atan2(y, x float64) float64 {
	if x == 0 || y == 0 || !isFinite(x) || !isFinite(y) {
		return math.Atan2(y, x)
	}
	const minMagnitude, maxMagnitude = 0x1p-400, 0x1p400 // between which no product of double-doubles underflows
	height := math.Abs(y)
	switch {
	case x > 0 && height/x < minMagnitude:
		// The angle is just below the quotient, which may be a midpoint between subnormal numbers.
		quotient := newBigNumber(height).divide(newBigNumber(x))
		return math.Copysign(roundToFloat(quotient.subtract(quotient.scale(-resultBits)).value), y)
	case min(height, math.Abs(x)) < minMagnitude || max(height, math.Abs(x)) > maxMagnitude:
		return math.Copysign(atan2Formula.precise(newBigNumber(height), newBigNumber(x)).round(), y)
	}
	return math.Copysign(atan2Formula.evaluate(height, x), y)
}

// Sinh returns the hyperbolic sine of x.
func Sinh(x float64) float64 {
	if math.Abs(x) < maxExponent {
		return sinhFormula.evaluateOdd(x)
	}
	return math.Sinh(x)
}

// Cosh returns the hyperbolic cosine of x.
func Cosh(x float64) float64 {
	if math.Abs(x) < maxExponent {
		return coshFormula.evaluate(math.Abs(x), 0)
	}
	return math.Cosh(x)
}

// Tanh returns the hyperbolic tangent of x.
func Tanh(x float64) float64 {
	if math.IsNaN(x) {
		return x
	}
	return tanhFormula.evaluateOdd(max(-tanhLimit, min(x, tanhLimit)))
}

// Asinh returns the inverse hyperbolic sine of x.
func Asinh(x float64) float64 {
	if !isFinite(x) {
		return x
	}
	return asinhFormula.evaluateOdd(x)
}

// Acosh returns the inverse hyperbolic cosine of x.
func Acosh(x float64) float64 {
	if x > 1 && isFinite(x) {
		return acoshFormula.evaluate(x, 0)
	}
	return math.Acosh(x)
}

// Atanh returns the inverse hyperbolic tangent of x.
func Atanh(x float64) float64 {
	if math.Abs(x) < 1 {
		return atanhFormula.evaluateOdd(x)
	}
	return math.Atanh(x)
}

func roundToFloat(value *big.Float) float64 {
	result, _ := value.Float64()
	return result
}
